# When `run` gives up

`run` used to decide for itself: any incident without a plan started a timer. That was wrong both
ways. A rank that saved for 60 s got a provisional verdict and trained on, and the timer killed the
healthy job 85 s later. A rank that exited with status 0 got no verdict, so no timer started, and
`run` was still there 200 s after its last rank had gone.

A longer timer, or one that restarts when the job moves, would repeat the coordinator's judgement
with less to go on. So `run` has none. It exits when `status` says that the job is held, which means
that no live rank can make progress and no plan is allowed. It waits 5 s more only if a spare exists
that is not yet ready. The early exit now ends the run 6 s after its start, and the slow save finishes.

The same reasoning covers `run`'s own parts. A dead coordinator used to end the job, and an error in
an agent was logged and left whatever it had interrupted undone. Both are now started again, as
systemd does at a site, and a new agent adopts the ranks. The third failure of an agent within a
minute ends the run, since a job that nobody can start or stop would idle for ever.

## Two sources of flaky tests

A test of the run's token failed once and then passed five times. The guess was a clash of ports.
The cause was that ranks start before the coordinator's API listens: a read straight after the
first line of output was refused in 3 of 12 runs on a busy machine. The test now waits for an answer.

The clash is possible all the same, because most of a run's ports are bound long after they are
drawn. Runs now claim their blocks with abstract sockets, so jobs can be tested side by side.
