"""A task of a job array (a sweep's driver) submits train.sbatch as a plain job, which inherits SLURM_ARRAY_*.
The training job's first node is set down. It must be requeued, and the driver left alone.
--lost: that node loses power instead, and the job then finishes. --control: the driver is a plain job."""

import sys
import time

from kit import CONTROL, main, need, until
from slurm import Slurm


def show(b):
    slurm = Slurm(b, conf="SlurmdTimeout=" + ("15" if "--lost" in sys.argv else "100"))
    b.write(
        "train.sh", "echo $SLURM_JOB_ID >id; echo $$ >>live; until [ -e finish ]; do sleep 1; done"
    )
    b.call("scancel", slurm.submit("sh train.sh", "--hold", restarts=3))  # only writes train.sbatch
    b.write(
        "driver.sh",
        "#!/bin/sh\necho x >>drivers\nmkdir once && sbatch -w h0,h1,h2 train.sbatch\nexec sleep 900\n",
    )
    driver = b.call(
        "sbatch", "--parsable", "-w", "h3", *([] if CONTROL else ["--array=7"]), "driver.sh"
    ).stdout.strip()
    need("ranks", lambda: len(b.read("live").split()) == 2, 120)
    job = b.read("id").strip()
    time.sleep(5)
    if "--lost" in sys.argv:
        slurm.power_off("h0")
        need("a restart", lambda: len(b.read("live").split()) >= 4, 150)
        b.write("finish", "")
        until(lambda: slurm.state(job) != "RUNNING" or slurm.state(driver) != "RUNNING", 90)
    else:
        b.call("scontrol", "update", "nodename=h0", "state=down", "reason=test")
        time.sleep(30)
    print(
        b.call("squeue", "-t", "all", "-O", "jobid,name,state,restartcnt").stdout,
        b.read(f"slurm-{job}.out")[-300:],
    )
    hit = (
        "Restarts=0" not in b.call("scontrol", "show", "job", driver).stdout
        or slurm.state(driver) != "RUNNING"
    )
    return (
        hit,
        f"the driver was killed: {hit} ({slurm.state(driver)}); the training job is {slurm.state(job)}",
    )


main(show)
