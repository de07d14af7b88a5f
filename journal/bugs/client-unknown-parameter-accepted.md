# Routes without parameters accepted an unknown one

Found by a model-made test of the client library at 9e58f39.

**Symptom.** `/v1/status?min_hieght=9` gave 200.

**Cause.** Those handlers did not parse their query.

**Fix.** They take `EmptyQuery`, in the validator and the gateway.

**Test.** `every_route_without_parameters_refuses_an_unknown_one`.
