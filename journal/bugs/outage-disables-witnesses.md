# After a short outage, the own validator was asked alone for two minutes

Found by a model-made tester. After 9 s without the other validators, a faulty own validator altered a gateway's statements, although all were up again.

**Cause.** Suspended validators were no witnesses, and a page without a witness was accepted.

**Fix.** They are asked last, and [a page without a witness is proved or refused](known-k13-own-validator-alters-unproved-reads.md).

**Test.** `own_validator_changes_no_page_of_a_gateway_while_the_others_are_down`.
