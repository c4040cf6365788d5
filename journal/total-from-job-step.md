# A total worked out from `job.step` grew at each restart

**Found by** the project's own review (training-K7), and shown on real processes by an independent
model tester.

**How it showed.** `steps(job.step + 40)` ran to step 60.

**Cause.** A new process's total was taken as it came.

**Fix.** Within a job, the recorded total of that call stands. The other half of this case stays
open: a plain variable that is set at `step.number == N` is lost in a full restart. Saving the
frame's numbers was considered, but nothing tells a setting from a replica's own loss or clock,
which must not be restored or compared.

**Test.** The case training-K7 with `k7-total`, in `tests/bugs/`.
