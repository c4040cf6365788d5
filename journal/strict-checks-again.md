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

## A second pass

That excuse inferred that no rank had raised. The simulator now records when a rank meets a job-wide cause, and the clock runs from
the first that does. This replaced the excuse, and also the two steps and the end of any other fault that such a cause had been given.
None of the 48 regressions with such a cause became late.

| What had been eased | Now | What that showed |
|---|---|---|
| A `blocked` swap may wait for the time-out | Put back | It waits 102 s with a time-out of 150 s. It is an expected failure |
| A host that ever had wrong numbers may stay aside | One that slipped only once may not | Nothing |
| A host whose fault lasts may stay aside | Kept. The older check allowed that too | |
| A rollback is allowed from `max_hold_s` | Every outage of the older check must again pass with none. Where it is longer than that setting, the drawn job raises the setting | |
| Dead paths to two peers make a host flaky | Put back, and then kept after all | The older check called a host innocent whose link had failed eight times. That is how `test_lossy_links.py` models a bad link |
| A scene's `all_reduce` is familiar | Put back | Three tests had leaned on it, and now say so. Two against one in a new operation is an expected failure |
| A port's test got counters, and two cases went from one host to two | The older forms are back beside them | They still fail, and are expected failures |
| The only host that trains need not be named | It is asked for again | An expected failure |
| A plan may come 4 s after its verdict | Kept. Both bounds are tighter than the one that they replaced | |
