"""Slurm hides other users' jobs (PrivateData=jobs). One user's job trains; another submits train.sbatch.

The first job must train on.  --control: no PrivateData, so the second is refused.
"""

import time

from common import CONTROL, main, need, until
from slurm import Slurm

RANK = "sh -c 'echo >began; until test -e enough; do sleep 0.2; done; echo >finished'"


def show(bench):
    slurm = Slurm(bench, conf="" if CONTROL else "PrivateData=jobs")
    first = slurm.submit(RANK, "--nodes=2", user="nobody", spares=0)
    need("the first job runs", lambda: bench.read("nobody/began"))
    second = slurm.submit(RANK, "--nodes=2", user="daemon", spares=0)
    until(lambda: slurm.is_over(second) or bench.read("daemon/began"), 60)
    time.sleep(5)
    bench.write("nobody/enough", "")
    bench.write("daemon/enough", "")
    until(lambda: slurm.is_over(first), 60)
    finished = bool(bench.read("nobody/finished"))
    history = [
        f"{row['actor']}: {row['text']}"
        for row in bench.ask("history")
        if row["kind"] in ("begin", "end")
    ]
    return (
        not finished,
        f"the first job's script finished: {finished}; in Slurm it is {slurm.state(first)}; {history}",
    )


main(show)
