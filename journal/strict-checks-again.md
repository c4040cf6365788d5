# Putting the simulator's checks back

## The problem

Several checks had been eased by whoever they had failed, and nobody else had read those changes. The worst let a verdict that names nobody
stop the 60 s clock. One always comes at 48.5 s, so "none late" said nothing. Another model read each change against its earlier form.

| What had been eased | Now | What that showed |
|---|---|---|
| A verdict with no host stops the clock | Put back, but for the job's own errors and waits for storage | Eight regressions were late. Four are mended |
| A dead GPU or a mismatch behind another fault is not timed | Put back | Three of those eight. Each is an expected failure, with an upper bound |
| A hang in a warm-up or a first pass is not timed | Put back | Two more are late, at 67 and 80 s |
| A mismatch that no rank has reached, a path to a host that has left, and storage that no step has read are not timed | Kept. They have stopped no rank | |
| An early verdict may name a stop of 3 or 10 s | The fault must also last 45 s, less the usual allowance | Nothing in the regressions |
| A slow host excuses a verdict with no host | Put back | A blind host at half speed gets one. It is an expected failure |
| The product's own lost comparisons count as a cause | Only injected wrong numbers do | Nothing |
| Four expected failures had come to assert the poor answer | Each is back, beside the test of today's answer | They still fail |
| Starved sleeps were capped at half the time-out | `long` lifts the cap | Sound hosts are named. It is an expected failure |
| A plan may come 4 s after its verdict | Kept. The verdict is bound to 50.5 s, so the plan's bound fell from 60 s to 54.5 s | |
| A rollback is allowed from `max_hold_s`, a `blocked` swap waits for the time-out, and dead paths to two peers make a host flaky | Kept. Each follows a documented rule | |
| A scene's `all_reduce` is familiar, and a port's test has counters | Kept. A real agent reports both | |

## One check was wrong the other way

`everything` seed 610910052 went "73 s without its verdict". Its error was armed while a dark rack held the only replica still, and the
restart disarmed it, so no rank ever raised. Such an error is no longer timed, if the job had stood for a step before and until that plan.
