# A plain variable that was set at one step was lost in a restart

**Found by** the project's own review (training-K7), and shown on real processes by an independent
model tester.

**How it showed.** `if step.number == 5: weight = 0.5` left the weight at 1 after a full restart,
with exit 0.

**Cause.** The variable was not tracked. An earlier attempt gave up, since nothing in a number tells
a setting from a replica's own loss or clock.

**Fix.** The loop's source tells them apart. If a condition reads only the step, its body only
assigns, and nothing else in the loop assigns that variable, its value is kept in the course. A
value that is neither plain data nor another variable's is refused in a process that has missed it.
A setting that is made by a call, or in another function, is still not seen.

**Test.** `tests/pytorch/test_settings.py`, and the case training-K7 in `tests/bugs/`.
