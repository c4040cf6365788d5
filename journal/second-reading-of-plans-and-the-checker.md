# A second reading of changed tests: plans, and the checker

By a model that wrote none of the change.

| Test or check | Change | As strict as before? |
|---|---|---|
| `decider/test_partial_hearing.py`, the last trainer's eviction | The stopped trainer reports a late rank | Yes. An agent would report it, and the assertion is the same |
| `decider/test_rollbacks.py`, too few replicas | The evicted replicas hold step 30, like the survivor | No: it could not tell whose step was loaded. The old state is back as `test_it_loads_what_the_evicted_held_if_that_is_later` |
| `decider/test_writers.py`, an operator's plan | The checkpoint is of step 50 | Yes. With 5, it required that the later steps be lost |
| `virtual/test_any_order_of_work.py` | New | It replaces nothing. It counts lost steps only in runs with no fault, and passes a refused resize or rollback |
| `sim/physical/operator.py` | A refused eviction is asked for under a new id | Yes. The old id could never be granted |
| `virtual/test_deadline.py` | Stubs return a set | Yes |
| `ledger/test_thinning.py`, `kube/test_chart.py` | A fourth field, and a constant for the same 10 GiB | Yes |
| `formats/schemas.py` | The default of `rules_version` is left out | Yes. It is always written |
| `integrations/test_megatron_lm.py` | `ramp()` names the evaluation's batch | Yes. Both sides get the flag, and the comparison is the same. Read, and not run |
| `pytorch/test_planned_work.py`, the rollback | The job is held while a step is picked | Yes, and it now also requires that the step stays listed. The command no longer races a running job there. Read, and not run |
| `operator/live.py`, `confirmed` | Asks again while no majority confirms | Yes. The first confirmed answer must be right, so a wrong one is not retried |
| `operator/test_slurm.py` | A preempted script starts once with `restarts=0` | Yes. A new row keeps the second start, with `restarts=3` |
| `bugs/cases.txt`, `known` | No longer implies an expected failure in CI | No. Such a bug can be fixed or change with CI none the wiser, until `make test-bugs` runs. Not changed |
| `deadline`, `blame`, `early`, `page`, `switches`, `planned` | Narrower excuses | Stricter |
| `plan`, `ends`, `liveness` | New | They replace nothing, but [passed three planted errors](bugs/simulator/an-excuse-turned-off-the-checks-of-liveness.md) |

**What the checker still gets wrong.** In some 230 drawn runs of planned work and faults, `deadline` twice wanted a verdict on a second fault of a host that
was already named and set aside, while the job had no spare. That fails a sound run, and passes no bad one.

The reader's own change to `liveness.py` was then read by the model that had written the checker. It only adds violations and lines of `not checked`.
