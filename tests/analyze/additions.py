"""What may be added to any generated incident without changing what happened. Model-labelled.

Each addition is a generator. It may change the job before the incident, and again after it.
"""

import re
from datetime import datetime, timedelta

from tests.analyze.outright import KINDS, Job

ADDITIONS = {}
ECC = "RuntimeError: CUDA error: uncorrectable ECC error encountered"


def addition(add):
    ADDITIONS[add.__name__] = add
    return add


def _fails(error, rest, nccl):
    def kind(job):
        job.train(nccl)
        job.culprits, job.is_broken = {job.one}, error == ECC
        job.wait(3)
        if error:
            job.raises(job.one, job.ranks(job.one)[0], error)
            job.exits(job.one, 1)
        rest(job, job.but(job.one))

    return kind


def _all_wait(job):
    job.train(job.seed % 2)
    job.time_out(job.hosts)


def _an_xid(job):
    job.train()
    job.culprits, job.is_broken = {job.one}, True
    job.wait(3)
    for host in job.hosts:
        said = f"NVRM: Xid (PCI:0000:1b:00): 79, pid={job.pids + job.ranks(host)[0]}, name=python"
        job.kernel(host, said if host == job.one else "perf: interrupt took too long")
    job.time_out(job.hosts)


INCIDENTS = KINDS | {
    "a_rank_raises": _fails("KeyError: 'ids'", Job.lose_a_peer, True),
    "a_rank_raises_with_no_lines_of_nccls": _fails("KeyError: 'ids'", Job.time_out, False),
    "a_gpu_breaks": _fails(ECC, Job.time_out, True),
    "a_host_vanishes": _fails("", Job.time_out, True),
    "all_wait": _all_wait,
    "all_hang": lambda job: job.train(job.seed % 2),
    "only_the_kernel_tells": _an_xid,
}


def with_addition(kind, add, seed):
    if add in (an_earlier_launch, an_earlier_preemption) and kind.startswith(
        ("a_launch_", "a_container_")
    ):
        add = nothing  # it ends as every launcher begins, and in these some never do
    job = Job(seed)
    steps = add(job)
    next(steps)
    INCIDENTS[kind](job)
    next(steps, None)
    return job


def nothing(job):
    yield


@addition
def other_jobs_pods(job):
    yield
    pods = [f"{host}   1/1   Running   0   13m" for host in job.hosts]
    job.files["get-pods.txt"] = [*pods, "tokenize-x7k2p   0/1   OOMKilled   0   3d4h"]
    job.files["get-events.txt"] = [
        "52m   Warning   Evicted   pod/dashboard-6d9f7c5b8-q2m4z   The node was low on memory.",
        "44m   Warning   NodeNotReady   pod/redis-0   Node is not ready",
        *(f"13m   Normal   Started   pod/{host}   Started container" for host in job.hosts),
    ]


@addition
def other_jobs_nodes(job):
    yield
    job.files["slurmctld.log"] = [
        f"[2026-05-04T09:01:03.120] Killing JobId=58 on failed node {host}"
        for host in ("bigmem-3", job.unused[2])
    ]


@addition
def earlier_pods_of_the_same_name(job):
    yield
    job.files["get-events.txt"] = [
        f"13m   Normal   Started   pod/{job.other}   Started container",
        f"49m   Warning   {('Evicted', 'NodeNotReady')[job.seed % 2]}   pod/{job.other}   Gone",
    ]


def _launch(job):
    for host in job.hosts:
        job.say(host, f"W{job.now:%m%d %T}.100000 6 run.py:774] Setting OMP_NUM_THREADS to be 1")


@addition
def an_earlier_launch(job):
    _launch(job)
    job.train(nccl=False)
    job.raises(job.other, job.ranks(job.other)[0], (ECC, "IndexError: 4")[job.seed % 2])
    job.exits(job.other, 1)
    job.lose_a_peer(job.but(job.other))
    job.wait(15)
    job.pids += 1000 * (job.seed % 3)
    _launch(job)
    yield


@addition
def an_earlier_preemption(job):
    _launch(job)
    job.train(nccl=False)
    for host in job.hosts:
        said = "Received 15 death signal, shutting down workers"
        job.say(host, f"W{job.now:%m%d %T}.100000 6 api.py:704] {said}")
    job.wait(15)
    job.pids += 1000 * (job.seed % 3)
    _launch(job)
    yield


@addition
def a_collectors_stamps(job):
    """In UTC, as `kubectl logs --timestamps` has them. The job's own zone may be another."""
    yield
    now, east = datetime(2026, 5, 4, 9), timedelta(hours=(0, 8, -5.5)[job.seed % 3])
    for at, (*whose, line) in enumerate(job.lines if job.layout != "srun -l" else ()):
        later = (re.search(r"\d\d:\d\d:\d\d(?=[. ])", each[-1]) for each in job.lines[at:])
        if clock := next(filter(None, later), None):
            now = datetime.fromisoformat(f"2026-05-04T{clock[0]}")
        job.lines[at] = (*whose, f"{now - east:%FT%T}.2Z {line}" if whose[0] else line)


@addition
def other_names(job):
    stems = ("gpu-b-1-", "prev-lm-worker-", "kernel-tune-worker-", "rerank-", "task-", "vmcore")
    stem = stems[job.seed % len(stems)]
    names = {host: re.sub(r"\D+", stem, host) for host in (*job.hosts, *job.unused)}
    job.hosts, job.unused = [names[x] for x in job.hosts], [names[x] for x in job.unused]
    job.one, job.other = names[job.one], names[job.other]
    job.addresses = {names[host]: address for host, address in job.addresses.items()}
    yield
