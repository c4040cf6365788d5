# Two tests of the transformer timed out: load, and no hang

The `stop` and `hang` cases of `test_a_pipeline_recovers_in_a_pass_a_rejoin_and_a_reduction` once
passed their 120 s, with three jobs on four cores. They were run again on four cores, beside
generated loops.

| Jobs at once | Limit | Result |
|---|---|---|
| 1 | 120 s | Both pass, in 75 and 64 s |
| 2 | 120 s | Both jobs were cut off at their third fault, with logs still moving. Starting ranks had 15 to 21% of a core |
| 3 | 800 s, in a copy | All three jobs exit 0, in 212 to 218 s, with weights within 1e-15 of a plain process's |

So nothing hangs. Each case starts its second replica four times and runs two or three diagnoses,
and every such process imports PyTorch. In the last row the tests still fail: the survivor waits 3 s
in each of 40 steps, and has run them all before the third replacement is ready. The test is
unchanged, and needs cores of its own, which its lane in CI gives it.
