# Every bug's script, run once

CI leaves out 1,005 scripts of fixed bugs. They were not run whole for 0.3.0, and a sample had suggested about a dozen failures. All ran at `98f9cfbe`,
five to 24 at a time on a crowded machine, in 11.3 hours of script time. 27 did not pass.

| Cause | Scripts | What was done |
|---|---|---|
| The product was wrong | 9 | Fixed: blame-12, site-check (2), core-c4, site-K25, torch-u4, launch-p5, launch-p7 and launch-m8 |
| The script expected what the manual no longer says, or its set-up no longer reached its bug | 14 | Replaced, and read by a second reader |
| Slurm was not installed | 1 | It passed once it was |
| Passed on a rerun, with the cause not shown | 3 | launch-m5, core-b13 and blame-2. The load was 50 to 75 on 32 cores |

Most of the product's faults came with early verdicts, the seal and the counting of stalls with no verdict, all of which had passed CI. Of the outdated scripts, four
still expected a quarantine that diagnoses had replaced before 0.3.0. A script that nobody runs does not only miss regressions: it stops describing the product.

On the code with the standby and the trees, 164 of the shorter scripts of loops, numbers and recovery ran again, and all passed.
