# A dead path got a second verdict, which named nobody

**Found by.** The fuzzer (`attribution` seed 9100119).

**How it showed.** Both ends were named in time. A second later came "the job has been held up for 49 s", though it was
training.

**Cause.** One end also served a replica that trained on, so the path's lead ran the clock of those that train. A
verdict on a path answers only the replicas that are out.

**Fix.** A lead whose hosts an open verdict has named no longer shows that the job is stuck. A job that really stands
still gets its verdict as before.

**Test.** `tests/virtual/regressions/dead-path-whose-other-end-trains.toml`.
