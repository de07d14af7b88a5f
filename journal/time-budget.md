# Where the time goes

## The question for separate machines

The simulator gave a budget by stage, but it has been too optimistic before, and no real run has had one. One machine cannot answer this:
on 400 validators with wide-area delays and unequal hosts, which steps hold a transfer, how long is each step's tail over the validators, and
are the late ones computing, waiting for a core, on disk or waiting for others? The same run with 133 crashed shows whether the new leader rules
settle on real hosts, and one at 300,000/s shows what saturates.
