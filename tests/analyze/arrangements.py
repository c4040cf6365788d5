"""Other ways in which a job leaves the same logs. Each rewrites a folder that an incident wrote."""

import json
import random
import shutil

from tests.analyze.incidents import FAULT_AT_S, TIMEOUT_S, Incident

OLD_RECORDS = (
    "NVRM: Xid (PCI:0000:19:00): 48, An uncorrectable double bit error (DBE)",
    "mlx5_core 0000:5e:00.0 mlx5_3: Port: 1 Link DOWN",
)


def one_rank_logs_steps(incident, folder):
    for rank, lines in list(incident.text.items())[:-1]:
        incident.path(folder, rank).write_text("\n".join(x for x in lines if " done" not in x))


def rotated(incident, folder):
    for rank, lines in incident.text.items():
        path, cut = incident.path(folder, rank), 7 + rank % 4
        path.write_text("\n".join(lines[cut:]))
        path.with_suffix(".log.1").write_text("\n".join(lines[:cut]))


def after_an_earlier_run(incident, folder):
    earlier = Incident(incident.seed, ("sigkill", "hang"), hours_earlier=1)
    for rank, lines in incident.text.items():
        both = earlier.text[rank] + lines
        incident.path(folder, rank).write_text(
            "\n".join(x for x in both if rank == 0 or " done" not in x)
        )


def in_torchruns_attempts(incident, folder):
    earlier = Incident(incident.seed, ("sigkill", "hang"), hours_earlier=1)
    for rank, lines in incident.text.items():
        path = incident.path(folder, rank)
        for attempt, text in enumerate((earlier.text[rank], lines, ["RuntimeError: no device"])):
            here = path.parent / f"run_x/attempt_{attempt}/{rank % incident.per_host}"
            here.mkdir(parents=True)
            (here / "stderr.log").write_text("\n".join(text))
        path.unlink()


def no_rank_logs_steps(incident, folder):
    for rank in incident.text:
        path = incident.path(folder, rank)
        path.write_text("\n".join(x for x in path.read_text().splitlines() if " done" not in x))


def no_steps_after_an_earlier_run(incident, folder):
    after_an_earlier_run(incident, folder)
    no_rank_logs_steps(incident, folder)


def kernel_logs_in_another_zone(incident, folder):
    """One bystander has an old fatal record that the zone moves into the failure."""
    rng = random.Random(incident.seed)
    ahead_s = rng.choice((1, 2, 5.5, 8)) * 3600
    unlucky = rng.choice([host for host in incident.hosts if host not in incident.culprits])
    at_s = FAULT_AT_S + rng.choice((0, rng.uniform(0, TIMEOUT_S)))
    incident.kernel[unlucky].append((at_s - ahead_s, rng.choice(OLD_RECORDS)))
    incident.dmesg = rng.choice(("ctime", "syslog"))
    for host in incident.hosts:
        (folder / "logs" / host / "kernel.log").write_text(incident.kernel_log(host, ahead_s))


def _merged(incident, folder, name, label, shuffled=True):
    """All ranks in one file, and the kernel's logs in another folder. Nothing says who is where."""
    rng = random.Random(incident.seed)
    queues = [[label(rank) + x for x in lines][::-1] for rank, lines in incident.text.items()]
    merged = []
    for ends_a_phase in (" step 401 ", " step 412 ", None) if shuffled else ():
        waiting = [queue for queue in queues if queue]
        while waiting:
            queue = rng.choice(waiting)
            merged.append(queue.pop())
            while queue and not queue[-1].removeprefix(label(queues.index(queue))).startswith(
                ("[r", "node", "20")
            ):
                merged.append(queue.pop())  # a launcher's summary is written at once
            if not queue or (ends_a_phase and ends_a_phase in merged[-1]):
                waiting = [each for each in waiting if each is not queue]
    merged += [line for queue in queues for line in queue[::-1]]
    shutil.rmtree(folder / "logs")
    (folder / "job.json").unlink(missing_ok=True)
    (folder / name).write_text("\n".join(merged + incident.slurm))
    (folder / "dmesg").mkdir()
    for host in incident.hosts:
        (folder / "dmesg" / f"{host}.txt").write_text(incident.kernel_log(host))


def _unprefixed(incident):
    return Incident(incident.seed, incident.kinds, prefix="")


def in_one_slurm_file(incident, folder):
    _merged(_unprefixed(incident), folder, "slurm-7.out", lambda rank: "")


def with_sruns_labels(incident, folder):
    _merged(_unprefixed(incident), folder, "slurm-7.out", lambda r: f"{r // incident.per_host:2}: ")


def through_pdsh(incident, folder):
    _merged(_unprefixed(incident), folder, "train.log", lambda rank: f"{incident.host(rank)}: ")


def one_pod_after_another(incident, folder):
    def label(rank):
        return f"[pod/{incident.host(rank)}/main] "

    incident = _unprefixed(incident)
    for rank, lines in incident.text.items():  # the last rank logs the steps, as in Megatron
        if rank < incident.job.ranks - 1:
            lines[:] = [x for x in lines if " done" not in x and "retried" not in x]
    _merged(incident, folder, "pods.log", label, shuffled=False)


def with_a_wrong_job_file(incident, folder):
    job = {"hosts": incident.hosts[::-1], "ranks_per_host": incident.per_host, **vars(incident.job)}
    if incident.seed % 2:
        job = {"hosts": incident.hosts, "ranks_per_host": 2 * incident.per_host}
    (folder / "job.json").write_text(json.dumps(job))


COLLECTED = (
    *(in_one_slurm_file, with_sruns_labels, through_pdsh),
    *(one_pod_after_another, with_a_wrong_job_file),
)
# These take away evidence, so an answer may be weaker.
OBSCURING = (no_rank_logs_steps, no_steps_after_an_earlier_run, kernel_logs_in_another_zone)
ARRANGEMENTS = (one_rank_logs_steps, rotated, after_an_earlier_run, in_torchruns_attempts)
