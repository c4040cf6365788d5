# The account of open bugs

## The problem

A model that read 0.4.0 for its known bugs counted 79, and the README omitted 40. It had no row of lost data or wrong training. Each had
ended as "undecidable", or as a line under a page's limits, and its expected failure had become a passing test of two runs that look alike.
Such a test *requires* the wrong outcome, so a fix would have failed it.

## What changed

The README lists each open bug under its kind, also if no fix is possible. Bugs of one cause or one part share a row.

| For a test that pinned a bug | Outcome |
|---|---|
| Mark the whole test as an expected failure | Rejected. Its other assertions, such as that no sound host is convicted, would stop counting |
| Keep it, and add a second that asks for the right outcome | Chosen where a run is cheap, and where the first shows that two runs leave the same evidence |
| Mark it once its other assertions have held, and then ask for the right outcome | Chosen for the rest (`tests/open_bugs.py`). A job of real processes runs once, and an earlier assertion still fails the test |

With new tests for rows that had none, that gave 30 expected failures. They add three virtual runs and one job of one rank to CI. Each was seen to fail. Where two runs leave the same evidence, the expected
failure and its look-alike cannot both pass as they are written. A fix must bring new evidence, such as a spare's third result, and extend the test's set-up.

The manual's contradictions were mended by saying what the code does. Five dropped targets are back in [performance](../docs/performance.md#targets),
and so are the dropped statements that a reading of the code confirmed.

## What was not done

- The rows that say "None yet" have no expected failure. Most rest on a reading, or need a GPU, a browser or a network of real machines.
- The audit and the year's benchmark still date a host's later fatal lines. An undated one has an expected failure of the pool instead.
- The promise of a minute keeps its exception for hosts that look sound, and the promises about undated lines and ambiguous verdicts keep theirs. Each exception is now a known issue too.
- The limits on connections, the verifier's list of checks, and that a run never deletes another's checkpoints were not checked, and are not back in the manual.
- The rows were written from the fixers' reports and the testers' scripts. Only quorum2-7 was run again for this, and it passed with its control.
  A case is marked fixed if its script was seen to pass, though for some the control was not run, or the code has changed since.

## On a GPU

0.4.0 ran for seven minutes on one H200, with PyTorch 2.11. All ranks shared it, and NCCL went over loopback. Of `tests/gpu`, 122 passed, among them
the four that 0.3.0 had failed. One failed, as it counted the proved kernels wrongly. The checks and copies of 5.25 GB of gradients took 19.5 ms a step.

Four bugs that stand-ins had shown were confirmed. The `Trainer` adapter trained no step, early sums deadlocked after a kill and in a later loop, and
survivors ran out of memory. No GPU could be had for their mends.

## The page

An independent model tester found these in a browser, with simulated ranks. Only the goodput has a test.

- A lead's card says both that it is a lead and that it is cleared.
- A switch cannot be looked up, and its hosts are charged with its outage.
- Once a provisional verdict closes, nothing says that it was provisional.
- On a busy machine a red bar says that there is no majority, beside three green coordinators. The page gives a read 0.12 s to be confirmed.
- After a rollback over short-handed steps, goodput was 22% where 42% was true.
- With simulated ranks, a rollback to a step that is on disk from before an earlier rollback is refused. Real ranks now list it.

The smaller ones:

- A resize counts replicas with and without the standby, and says that those it removes are to be replaced.
- Hosts' names get a capital in an eviction, and a sound one shows as down for a moment.
- A rollback's cause is "operator's restart".
- The table of causes has no column for dropped steps.
- The grid does not mark a standby.
- Goodput shows 100% for a second as a stall ends.
- The age of the last step stands still while no coordinator answers.
- "Hosts with incidents" can head an empty list.
- At 320 px, a cause runs into its count.
- A figure wraps before its unit.
- The list of incidents is 34 presses of Tab away.
- `release` and `pause` refuse `--yes`.

## Unsteady tests

- The scripts launch-m5, core-b13 and blame-2, and `harmless.toml`, each failed once before 0.4.0. Overload is a guess.
- Two tests of `tests/pytorch/test_planned_work.py` failed once on overloaded cores. One lost its run's folder, probably to another process. The other may name a checkpoint that is then pruned.
- A test of the page assumes that c0 is up, and the judge of generated loops is wrong on seed 910039.
- The open cases of `tests/bugs` are not strict, since some are races.

## A second reading

A model that wrote none of these tests read `tests/open_bugs.py`. Its mark is strict, applies only from the line that asks for the right outcome, and takes only an
`AssertionError`. So each former pin still fails on its earlier assertions. That model did not read each converted test.
