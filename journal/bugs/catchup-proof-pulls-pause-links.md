# A lagging validator flooded its peers with pulls of proofs

**Found by** a model-made analysis of a run on 400 validators, in which 16 peers paused one honest link.

**Cause.** It pulled the proof of every unproved batch in its chain, although peers answer pulls only for unfinalized ones. Nothing held a sender's requests to the receiver's budget of frames.

**Fix.** While heights arrive from the peers' histories, it pulls no proof of a certified one. Every pull and request for a height takes a token of that peer, which an answer returns.
The tokens refill at half of the peer's budget at most, and a request that is served is no longer charged as a frame.

**Tests.** `validator_that_is_behind_pulls_at_most_one_proof_for_each_height`, whose three validators sent 31,500 pulls and now send none, and `b4_unanswered_requests_leave_half_of_the_frames_that_a_leader_admits`.
