"""train.sbatch is chained as `--array=1-2%1`. While task 2 trains, somebody submits another job.
That one must give up and leave task 2 alone. --control: two plain jobs in turn, in place of the array."""

import time

from kit import CONTROL, main, need, until
from slurm import Slurm


def show(b):
    slurm = Slurm(b, conf="SlurmdTimeout=100")
    b.write(
        "train.sh",
        "if mkdir first-$RANK; then exit 0; fi; echo $$ >>live; echo $SLURM_JOB_ID >id; exec sleep 600",
    )
    b.write("other.sh", "touch other; exec sleep 600")
    if CONTROL:
        first = slurm.submit("sh train.sh", "-N2", spares=0)
        slurm.submit("sh train.sh", "-N2", f"--dependency=afterany:{first}", spares=0)
    else:
        slurm.submit("sh train.sh", "-N2", "--array=1-2%1", spares=0)
    need("the second run's ranks", lambda: len(b.read("live").split()) == 2, 150)

    def alive():
        return [p for p in b.processes() if str(p.pid) in b.read("live").split()]

    other = slurm.submit("sh other.sh", "-N2", spares=0)
    need("the other job's answer", lambda: b.has("other") or slurm.is_over(other), 90)
    if b.has("other"):
        until(lambda: not alive(), 40)
        time.sleep(15)
    print(
        b.call("firstfault", "history").stdout,
        b.call("squeue", "-t", "all", "-o", "%A %i %T").stdout,
        b.read(f"slurm-{other}.out")[:400],
    )
    return (
        len(alive()) < 2,
        f"{len(alive())} of the running job's 2 ranks are alive; the other job trains: {b.has('other')}",
    )


main(show)
