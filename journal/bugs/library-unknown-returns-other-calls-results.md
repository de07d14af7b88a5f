# After `Unknown`, a batcher's caller got other callers' results

Found by a model-made tester.

**Symptom.** A caller that passed the request of an `Unknown` to `submit_request` got the outcomes of the whole shared request.

**Cause.** Only `Saved` was narrowed to the caller's call.

**Fix.** `Unknown` holds an `UnresolvedRequest` with the call's index, which `submit_request` takes. A program that follows the old example gets its own result unchanged.

**Test.** `unknown_call_resolves_to_its_own_operations`.
