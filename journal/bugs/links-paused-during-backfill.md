# Validators pause honest links while wiped ones fetch old history

A model-made run of 400 validators at the peak load found it. 22 validators reported `peer_paused`, most of them in the 2 minutes after 100 wiped validators had become ready. A run with 100 validators had none.

**Cause.** Not established, since the lines that name the peers were not kept. An honest sender should stay within the budget of rule B4, whose share for each peer shrinks with the number of validators.

**Open.** No fix was tried, and no test has reproduced it.
