"""An elastic job under train.sbatch is preempted (PreemptMode=REQUEUE, GraceTime=60) at a site with
SlurmctldParameters=preempt_send_user_signal, so the script gets its own --signal=B:USR1.

It must be requeued. --control: the site lacks that parameter. Needs root and slurm-wlm.
"""

from elastic import script
from kit import CONTROL, SetUpFailed, main, need, until
from slurm import Slurm


def show(bench):
    more = "" if CONTROL else " SlurmctldParameters=preempt_send_user_signal"
    slurm = Slurm(bench, conf="PreemptType=preempt/partition_prio PreemptMode=REQUEUE" + more)
    for change in (
        ("update", "PartitionName=all", "GraceTime=60"),
        ("create", "PartitionName=urgent", "Nodes=ALL", "PriorityTier=10"),
    ):
        if (done := bench.call("scontrol", *change)).returncode:
            raise SetUpFailed(done.stderr)
    bench.write("train.py", script(10**6))
    job = slurm.submit("python train.py", elastic="true")
    need("training", lambda: len(bench.read("steps-0")) > 30, 150)
    bench.call("sbatch", "-p", "urgent", "-N", 4, "--wrap", "touch preempted")
    need("the urgent job running", lambda: bench.has("preempted"), 130)
    until(lambda: slurm.is_over(job) or bench.read("starts").count("0") > 1, 20)
    state = slurm.state(job)
    return state not in ("PENDING", "RUNNING"), (
        f"after its preemption at step {len(bench.read('steps-0'))} of 1000000 the job is {state}; "
        f"it said {bench.read(f'slurm-{job}.out').splitlines()[-2:]}"
    )


main(show)
