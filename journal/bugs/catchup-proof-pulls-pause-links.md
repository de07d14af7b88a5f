# A lagging validator floods its peers with pulls of proofs

**Found by** a model-made analysis of a run on 400 validators, in which 16 peers paused one honest link.

**Cause.** It pulls the proof of every unproved batch in its chain, although peers answer pulls only for unfinalized ones.

**Fix.** Open, and not yet tried.

**Test.** `validator_that_is_behind_pulls_at_most_one_proof_for_each_height`, a known failure. Three simulated validators send 31,500 pulls in a run of 850 heights.
