# A lagging validator fetches heights slower than the peak load adds them

**Found by** a model-made tester. It fetched 23 heights a second on an idle core, and the peak adds 29.

**Cause.** Each request is charged 512 KiB of a total of 24 MB/s, whatever its height's size. Repeats go to three peers, and continue during a state sync.

**Fix.** Open, and not yet tried.

**Test.** `b4_lagging_validator_may_request_three_times_the_heights_of_the_peak_load`, a known failure. It counts 43 requests a second among 16 validators.
