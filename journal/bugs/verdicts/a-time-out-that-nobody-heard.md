# Coordinators that heard no host restarted a job that had recovered

**Found by.** An independent model tester (core-t1).

**How it showed.** A hang's verdict was held until the time-out, since its plan would be a full restart. The coordinators kept their
quorum and lost the management network. The rank resumed, and the job trained and saved. At the time-out they planned a full restart
from the last checkpoint that they had heard of, and struck the host.

**Cause.** A root that is unheard gives no report by which to time it, so `Holds` went by its own clock if the job was "not moving".
But a job that nobody hears is not seen to move either. In virtual time the same happened for a frozen host and a dead port, and when
the spares were still heard, which a test of deafness alone would have missed.

**Fix.** The job counts as still only if a host that trains is heard, and a coordinator that hears nobody times no root by its own clock.

**Test.** `test_a_time_out_is_not_taken_to_have_passed_while_the_job_is_unheard`, and `core/deaf_quorum_rolls_back.py`.

**Cost.** If the root stays stuck and no host at all is heard, its plan comes 1 to 3 s after the network returns. No agent could have
got it sooner.
