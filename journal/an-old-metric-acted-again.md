# A warm-up acted on a metric that had been shared long before

**Found by** an independent model tester (training-f2).

**How it showed.** `if "validation" in step.shared:` moved `own=` state to its next file once more
after a kill.

**Cause.** A [fresh fix](a-warm-up-tripped-a-guard.md) gave a warm-up every metric ever shared, and
what a warm-up does to own state after `reduce()` stands.

**Fix.** A warm-up repeats its replica's last counted step, so it holds that step's metrics, which
the job now records. Older ones are not listed, and answer only a read by name.

**Test.** The case training-f2 in `tests/bugs/`, which the tester saw fail.
