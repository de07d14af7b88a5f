# Submitting and reading over HTTP

## Problem

One validator must take 5,000 signed requests and 10,000 proved reads a second without slowing finality. A client
must be able to retry anywhere, and to learn for certain that a request expired.

Figures are CPU time from `examples/measure_api.rs`, on one validator of four with 2 million accounts.

## One call for submit, retry and absence

`POST /v1/requests` returns a receipt, a signed absence, or `Pending`. Separate calls would give the client three
states to track, and the absence call needs the signed bytes anyway. The waiter is registered before storage is
searched, so a request that finalizes in between is not missed.

The certificate is always sent. It is 334 bytes at 400 validators, and letting the client name one that it holds
would help little: a receipt is nearly always for a height that the client has not seen.

A look-up by id alone must not lead to an absence statement. After the first request with an id expires, a second
one with that id can execute, and the index would return the first. So absence is signed only after a search for the
exact digest, over the request's whole validity period.

## Retries

| Version | New request | Retry of a saved request | At 5,000 retries/s |
| --- | --- | --- | --- |
| First | 55 µs | 580 µs | 12,097 of 25,000 refused; p50 5.4 s |
| Decoded batches cached, and one search instead of two | 57 µs | 57 µs | None refused; p50 5.9 ms, p99 40 ms |

These are the admission thread's times, from one run each; the two changes were not measured apart. The wrong guess
was that a look-up always costs tens of microseconds. That holds for a miss, but a hit decoded a whole batch, twice.
Retries come in bulk exactly when a validator has just failed.

Taking a cached receipt tree without a hop to a blocking thread cut the API threads' share of a retry from 166 to
83 µs. The earlier figure counts refused calls too.

## A retry while the history has a gap

`validator_without_its_data_dir_catches_up_before_it_answers` failed once, on two contended cores: a submit got
`Pending` after 60 s. The log was not kept, and 805 further runs of that test, on a later commit, passed. Reading the
code gave one way to that result. If the look-up fails because history is still being fetched or indexed, the
replica accepts a saved request as already ordered, and no event ever wakes the waiter. Such a call now searches
again every 500 ms. `retry_while_its_batch_is_unreadable_gets_the_receipt_once_the_batch_is_back` forces that path.

A second, model-made reading found that this was probably not the cause. A state sync installs the whole
deduplication window, so its gap lies below any unexpired request, and three heights cannot overfill the index.
Two other ways to a `Pending` after 60 s remain. Provers run at nice 13, and stalls of 54 s were seen on a machine
busy with other work. And the pool did not keep a request that it had already seen in an unfinalized block, so if that
block was abandoned, the call waited until its deadline. The pool now keeps it. Which cause it was remains unknown.

## How long a reused id is a conflict

The first version searched all history for the id of every new request. That is cheap while the index fits in the
page cache. After weeks at full rate it would be several disk reads a request, on one thread. The search now covers
10 minutes. This was reasoned from the index layout, not measured.

## Reads

A proved read costs 46 to 72 µs, of which 44% is in the kernel and 2.4% builds the path, so there is little to gain
in our code. Reads and the update of the tree share one lock. An update holds it for 10 to 40 ms, and a reader that
blocked on it would hold up the receipts on its runtime thread. So a reader first waits for the update without
blocking. A second copy of the tree would avoid the wait, for 64 MB more on every validator.

At 40,000 reads a second the benchmark's own HTTP/2 client closed its connection with `too_many_data_frames`. The
likely cause is that its 5 MB connection window ran out, after which the server sends fragments. The benchmark now
uses a 64 MB window; that rate was not tried again.
