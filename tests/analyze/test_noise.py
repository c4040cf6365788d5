"""What a sound host prints changes no verdict, however the job's other ranks end."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import (
    BOOT,
    HOSTS,
    nccl,
    raised,
    reset,
    started,
    steps,
    torchrun,
    under,
    xid,
)
from tests.analyze.test_collected import saved, shown
from tests.analyze.wrapped import ECC, dies, each_host, job, srun, waited

SOUND, BROKEN = HOSTS[1:3]
KILLED = torchrun(2, 1, -9, at="09:00:50")


def lost_its_peer(place):
    return reset(2 * place) + torchrun(place, 0, 1, at="09:00:55")


def told_to_stop(place):
    said = "W0504 09:00:55.1 6 api.py:704] "
    pids = (7000 + 100 * place + gpu for gpu in range(2))
    stopped = (f"Sending process {pid} closing signal SIGTERM" for pid in pids)
    return under(said, ["Received 15 death signal, shutting down workers", *stopped])


ENDINGS = {
    "peers lose it": (dies("KeyError: 1"), lost_its_peer),
    "peers are stopped": (KILLED, told_to_stop),
    "peers say nothing": (dies("KeyError: 1"), lambda place: []),
    "peers time out": (KILLED, waited),
    "it vanishes": ([], lost_its_peer),
}
NOISE = {
    "a logged exception": ["metrics were not sent", *raised("OSError: [Errno 5] I/O error")],
    "a rank's caught exception": raised("ValueError: a bad image", 2),
    "an error with no traceback": ["ValueError: could not convert 'n/a'"],
    "a monitor in Python is killed": ["job.sh: line 20: 6011 Killed    python watch.py"],
    "a viewer crashes": ["job.sh: line 9: 6012 Segmentation fault  (core dumped) tensorboard"],
    "a health check passes": ["check: GPU has fallen off the bus: 0 events"],
    "NCCL tries again": [
        nccl(
            1, 0, "NCCL INFO socketPollConnect: connect returned No route to host, retrying (1/34)"
        )
    ],
}


def by_host(before, after, name="{}.log"):
    return each_host(before, after, lambda at: name.format(HOSTS[at]))


def blamed(folder, files):
    verdict = analyze(saved(folder, files)).verdict
    assert verdict.outcome == ("attributed" if verdict.hosts else "unattributed")
    return verdict.hosts


@pytest.mark.parametrize("noise", NOISE)
@pytest.mark.parametrize("ending", ENDINGS)
def test_noise_after_the_last_step(tmp_path, ending, noise):
    before, after, _ = job(2, *ENDINGS[ending], noise=NOISE[noise])
    apart = analyze(saved(tmp_path / "apart", by_host(before, after))).verdict
    # A file of its own that just stops may have been cut.
    assert shown(apart) == ("lead" if ending == "it vanishes" else "attributed", (BROKEN,))
    assert blamed(tmp_path / "shared", srun(before, after)) == (BROKEN,)


def test_a_prolog_shows_a_fault_that_the_job_started_after(tmp_path):
    before, after, _ = job(None, [])
    before[1].insert(0, "last job on this host: GPU has fallen off the bus.")
    assert blamed(tmp_path, by_host(before, after)) == ()


@pytest.mark.parametrize(("driver", "hosts"), [("nvme", ()), ("igb", ()), ("nvidia", (SOUND,))])
def test_a_fatal_pcie_error_counts_by_its_device(tmp_path, driver, hosts):
    said = [
        "pcieport 0000:40:01.1: AER: Uncorrected (Fatal) error received: 0000:41:00.0",
        f"{driver} 0000:41:00.0: AER: PCIe Bus Error: severity=Uncorrected (Fatal)",
    ]
    kernel = {f"dmesg/{SOUND}.txt": [BOOT, *under("2026-05-04T09:00:44+00:00 ", said)]}
    assert blamed(tmp_path, by_host(*job(None, [])[:2]) | kernel) == hosts


@pytest.mark.parametrize("stamp", ["20260427 03:11:00", "04/27/2026 03:11:00"])
def test_an_old_record_in_a_monitors_log(tmp_path, stamp):
    monitor = {f"monitor/{SOUND}.log": [f"{stamp} gpu0: Detected XID error 79"]}
    assert blamed(tmp_path, by_host(*job(2, dies("KeyError: 1"))[:2]) | monitor) == (BROKEN,)


def test_an_undated_error_that_is_all_of_a_hosts_output(tmp_path):
    before, after, _ = job(2, raised(ECC))
    assert blamed(tmp_path, by_host([[]] * len(before), after)) == (BROKEN,)


def test_the_files_of_an_earlier_run_are_left_out(tmp_path):
    earlier = by_host(*job(1, dies(ECC, 1))[:2], name="first/{}.log")
    files = {name: [x.replace("09:", "04:") for x in lines] for name, lines in earlier.items()}
    files["tracker/output.log"] = [*(x.replace("05-04", "04-20") for x in steps()), *raised(ECC, 6)]
    report = analyze(saved(tmp_path, files | by_host(*job(2, dies("KeyError: 1"))[:2])))
    assert report.verdict.hosts == (BROKEN,)
    assert "tracker/output.log" in {each.path for each in report.skipped}


def test_a_log_that_ends_by_quoting_an_old_record_is_of_this_run(tmp_path):
    before, after, _ = job(2, [*dies("KeyError: 1"), xid().replace("May  4", "Apr 20")])
    report = analyze(saved(tmp_path, by_host(before, after)))
    assert (report.verdict.hosts, list(report.skipped)) == ((BROKEN,), [])


def test_a_rank_fails_again_after_the_error_that_all_share(tmp_path):
    def others(place):
        return dies("AssertionError: sizes differ", place) + raised("OSError: no", 3) * (place == 1)

    assert blamed(tmp_path, by_host(*job(None, [], others)[:2])) == ()


def test_an_applications_xid_singles_out_no_host_when_all_raise_alike(tmp_path):
    before, after, _ = job(None, [], lambda place: dies("AssertionError: sizes differ", place))
    said = "[Mon May  4 09:00:44 2026] NVRM: Xid (PCI:0000:19:00): 43, pid=7100, name=python, Ch 8"
    assert blamed(tmp_path, by_host(before, after) | {f"dmesg/{SOUND}.txt": [BOOT, said]}) == ()


@pytest.mark.parametrize("last_words", [[], raised("KeyError: 1", 5)])
def test_torchruns_log_folders_with_their_random_names(tmp_path, last_words):
    runs = ("k9hifyms", "plpjike5", "xoer75h_", "_ixfxqy1")
    files = {
        f"{HOSTS[rank // 2]}/none_{runs[rank // 2]}/attempt_0/{rank % 2}/stderr.log": steps()
        + (last_words if rank == 5 else reset(rank))
        for rank in range(8)
    }
    assert blamed(tmp_path, files) == (BROKEN,)


def _terminated(rank, signal):
    host = HOSTS[rank // 2]
    return [f"=   RANK {rank} PID 1{rank} RUNNING AT {host}", f"=   KILLED BY SIGNAL: {signal}"]


LAUNCHERS = {
    "Open MPI 5": [
        f"prterun noticed that process rank 5 with PID 7201 on node {BROKEN} exited on",
        "signal 9 (Killed).",
    ],
    "Hydra": _terminated(2, "9 (Killed)") + _terminated(5, "11 (Segmentation fault)"),
    "UCX": [
        f"[{BROKEN}:7201:0:7201] Caught signal 11 (Segmentation fault: address not mapped)",
        f"[{SOUND}:7100:0:7150] ib_mlx5_log.c:177  Transport retry count exceeded on mlx5_0:1/IB",
    ],
    "Ray": [
        *raised("ray.exceptions.ActorDiedError: The actor died unexpectedly."),
        *("\tpid: 7201", "\tip: 10.9.0.3"),
        "The actor is dead because its worker process has died.",
    ],
}


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_only_the_launcher_tells_of_the_end(tmp_path, launcher):
    begun = started()
    if launcher == "Ray":
        begun = [
            f"(Worker pid={x.split(':')[1]}, ip=10.9.0.{n // 4 + 1}) {x}"
            for n, x in enumerate(begun)
        ]
    verdict = analyze(saved(tmp_path, {"job.out": begun + steps() + LAUNCHERS[launcher]})).verdict
    outcome = "lead" if launcher == "Ray" else "attributed"  # Ray does not say of what it died
    assert shown(verdict) == (outcome, (BROKEN,))


@pytest.mark.parametrize("between", ",;\t")
def test_a_table_that_a_log_service_exported(tmp_path, between):
    _, after, _ = job(2, dies(ECC))
    rows = [
        between.join(('"' + line.replace('"', '""') + '"', f"n{place}"))
        for place, lines in enumerate(after)
        for line in lines
        if "host  " not in line
    ]
    assert blamed(tmp_path, {"export.csv": [f"Message{between}Host", *rows]}) == ("n2",)
