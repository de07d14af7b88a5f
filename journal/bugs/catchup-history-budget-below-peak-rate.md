# A lagging validator fetched heights slower than the peak load adds them

**Found by** a model-made tester. It fetched 23 heights a second on an idle core, and the peak adds 29.

**Cause.** Each request was charged 512 KiB of a total of 24 MB/s, whatever its height's size. Repeats went to three peers, also without a budget and during a state sync.

**Fix.** Both sides reserve 192 KiB, and then charge the actual size. No request is sent without a budget or during a sync, and a repeat goes to one peer while answers arrive. [The design](../catch-up.md) has the figures.

**Tests.** `b4_lagging_validator_may_request_three_times_the_heights_of_the_peak_load`, `b4_both_sides_charge_a_height_its_actual_size` and `f4_no_height_is_requested_without_a_budget_or_during_a_state_sync`.
