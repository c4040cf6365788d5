"""A traceback that ended nothing convicts a rank that then waited for ten minutes like the rest.

At an epoch's end a loader's worker cannot remove its folder on NFS, and prints that. The job then
stalls, and every rank times out in the same all-reduce. With --split, a rank logs a caught error 200
steps before the stall, and Slurm keeps standard error in a file of its own.
--control leaves out the traceback.
"""

import sys

from jobs import Job, show, write

HOSTS = ["fern-11", "fern-12", "fern-17", "fern-23"]
FINALIZER = (
    "Traceback (most recent call last):",
    '  File "/opt/env/lib/python3.11/multiprocessing/util.py", line 303, in _run_finalizers',
    "    finalizer()",
    '  File "/opt/env/lib/python3.11/shutil.py", line 701, in _rmtree_safe_fd',
    "    os.unlink(entry.name, dir_fd=topfd)",
    "OSError: [Errno 16] Device or resource busy: '.nfs00000000a1c3e07700000412'",
)


def build_split(folder, control=False):
    job = Job(HOSTS)
    job.train(steps=2)
    if not control:
        job.raises(
            2,
            "requests.exceptions.ConnectionError: HTTPSConnectionPool(host='shards', port=443): will try again",
        )
    job.train(steps=200, who=[0])
    job.rest_time_out()
    lines = (job.write(folder, by="srun") / "logs/slurm-70412.out").read_text().splitlines()
    out = [line for line in lines if "NCCL INFO" in line or " step " in line]
    write(
        folder,
        {
            "logs/slurm-70412.out": out,
            "logs/slurm-70412.err": [line for line in lines if line not in out],
        },
    )


def build(folder, control=False):
    job = Job(HOSTS)
    job.train()
    job.say(3, *(() if control else FINALIZER))
    job.train(steps=1)
    job.rest_time_out()
    job.write(folder)


if __name__ == "__main__":
    show(build_split if "--split" in sys.argv else build, innocent=HOSTS)
