# A process that missed a `break` does not run the lines after the loop

**Found by** the project's own review (K20).

**How it showed.** A replacement that came as its twins left by `break` exited 0. Its twins ran those lines, and wrote the exports.

**Cause.** It can leave only by having its iterator end.

**Fix.** None is possible from what the job sees. Take `if score < goal: break`, and the same with `done = True` before the `break`,
and `if not done:` before a further loop or an export. The twins make the same calls with the same state in both. Running on is right
for the first, and trains or exports wrongly in the second. Twins cannot wait for it either, since nothing announces a `break`.
`job.stop()` does, and has no such gap.

**What failed.** [Running on](early-stop-falls-through.md) trained past an early stop. Moving the frame and copying its variables was
wrong for [a first value](initialised-score-trains-on.md), [a list](a-missed-break-on-a-list.md) and [a shard](return-gives-twins-shard.md).
We also ran that pair with the exit taken out. The replacement
agreed with its twin in the first, and in the second ran the later lines with `done` false, where its twin had it true.

**Tests.** `test_a_replacement_that_missed_a_break_runs_the_lines_after_it`, an expected failure.
