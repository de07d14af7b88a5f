# A generated run name in quotes paid its run again

**Found** by a model-made tester. With `--repeat`, a name such as `"run-00000000000000ab"`, with the quotes, paid the rows of that run again.

**Cause.** Only the bare form is read as a run's id. The quoted one is a chosen name, with another id.

**Fix.** A new run is refused if another spelling of its name has paid. Both ids stay, since runs may exist under either.

**Test:** `coverage::generated_name_is_refused_with_or_without_quotes_once_the_other_form_has_paid`.
