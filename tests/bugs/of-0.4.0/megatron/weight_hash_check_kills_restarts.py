"""With --overlap-param-gather and --check-weight-hash-across-dp-replicas-interval, no new process trains.

Two replicas of two data-parallel ranks. One rank is killed, and its replacement fails Megatron's check.
With --rerun there is no fault: a job that has ended is run again for more iterations.
--control leaves the check out.
"""

import sys

from lab import CONTROL, SHARDED, end, firstfault, scratch

folder, failure = scratch(), "Parameter hashes not matching"
arguments = (
    SHARDED
    + "--global-batch-size 8 --lr-decay-iters 60 --override-opt_param-scheduler --save-interval 100 "
)
arguments += "--check-weight-hash-across-dp-replicas-interval 20000 " * (not CONTROL)
if "--rerun" in sys.argv:
    shape = "--local-hosts=1 --nproc-per-node=2 --tp=2 --spares=1 --max-restarts=1"
    run = firstfault(folder, arguments + "--train-iters 4", shape).wait()
    if run.status == 0:
        run = firstfault(folder, arguments + "--train-iters 8", shape).wait()
else:
    shape = "--local-hosts=2 --nproc-per-node=2 --tp=2 --spares=3"
    run = firstfault(
        folder, arguments + "--train-iters 50", shape, FAULTS="kill:pass:2:3", PACE=3
    ).wait(500)
if "check-weight-hash" in "".join(run.told("has failed")) and not run.figures():
    end(0, "refused by name before any step")
blamed = [each.split()[3].rstrip(":") for each in run.told("Verdict: attributed spare")]
if failure in run.said:
    end(
        1,
        f"new processes failed with '{failure}'; exit status {run.status}; {len(run.told('Plan:'))} plans; sound spares named: {blamed}",
    )
if run.status != 0 or not ("--rerun" in sys.argv or run.told("has rejoined")):
    end(2, f"set-up: the job ended with {run.status}: {run.told()[-1:]}")
end(0, f"the new processes trained on; {len(run.told('Plan:'))} plans")
