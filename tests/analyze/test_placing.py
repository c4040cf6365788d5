"""Which job, start and host a line is of, in any form of file. All of it is model-labelled."""

import csv
import json

import pytest

from firstfault.agent.shell.launch import mark_the_job
from firstfault.analyze.report import analyze
from firstfault.job.view import View
from tests.analyze.arrangements import one_pod_after_another
from tests.analyze.collected import HOSTS, nccl, raised, reset, started, steps, torchrun, under, xid
from tests.analyze.incidents import Incident
from tests.analyze.outright import KINDS, Job
from tests.analyze.test_collected import saved, shown
from tests.analyze.test_innocents import BROKEN, NOBODY, SOUND, judged, logs, lost_a_peer, pointed
from tests.analyze.wrapped import ECC, dies, waited

CULPRIT = ("attributed", (BROKEN,))


def launched(at):
    return [f"W0504 {at}.1 6 run.py:774] Setting OMP_NUM_THREADS environment variable"]


# ---- jobs


@pytest.mark.parametrize("row", ["1m  Warning  Evicted  Pod/{}  Low", "{}  0/1  Evicted  0  9m"])
def test_only_a_pod_of_the_same_job_takes_the_ranks_that_left_no_log(tmp_path, row):
    files = logs({}) | {"events.txt": [row.format(pod) for pod in ("redis-0", BROKEN)]}
    del files[f"{BROKEN}/train.log"]
    assert judged(tmp_path, files) == CULPRIT


def test_an_eviction_is_past_if_its_pod_went_on_to_time_out(tmp_path):
    files = logs({2: []}) | {"warnings.txt": [f"49m  Warning  Evicted  pod/{SOUND}  Low"]}
    assert pointed(tmp_path, files) == ("lead", (BROKEN,))


def test_a_machine_that_is_not_known_to_have_run_a_rank_is_only_a_lead(tmp_path):
    kernels = {"dmesg/bigmem-3.txt": [xid()], "dmesg/bigmem-7.txt": ["perf: a"]}
    assert judged(tmp_path / "a", logs({2: dies("KeyError: 1")}) | kernels) == CULPRIT
    assert pointed(tmp_path / "b", logs({}) | kernels) == ("lead", ("bigmem-3",))


@pytest.mark.parametrize(("last_step", "rank"), [(500, 0), (900, 2)])
def test_a_rank_that_the_last_job_lacks_is_not_one_that_trained_on(tmp_path, last_step, rank):
    def ends(each):
        return raised("KeyError: 1", each) if each == rank else reset(each)

    since = steps(100 if rank == 0 else last_step)
    files = {
        "agents/h0/logs/rank-0-g1.log": steps() + reset(0),
        "agents/h0/logs/rank-0-g4.log": since + ends(0),
        "agents/h1/logs/rank-1-g4.log": since + ends(1),
        "agents/h2/logs/rank-2-g1.log": steps(last_step) + raised("IndexError: 1", 2),
    }
    assert judged(tmp_path, files) == ("attributed", (f"h{rank}",))


@pytest.mark.parametrize(("first_epoch", "rank"), [(4, 0), (1, 2)])
def test_an_agents_mark_shows_where_the_last_job_began(tmp_path, first_epoch, rank):
    """No rank logs a step. Rank 2 is of an earlier job, or has trained on through a restart."""
    files = {
        "agents/h0/logs/rank-0-g1.log": reset(0),
        "agents/h0/logs/rank-0-g4.log": raised("KeyError: 1", 0) if rank == 0 else reset(0),
        "agents/h1/logs/rank-1-g4.log": reset(1),
        "agents/h2/logs/rank-2-g1.log": raised("IndexError: 1", 2),
    }
    folder = saved(tmp_path, files)
    for host, epoch in (("h0", 1), ("h2", 1), ("h0", first_epoch), ("h1", first_epoch)):
        mark_the_job(folder / "agents" / host / "logs", View(ledger=77, first_epoch=epoch))
    verdict = analyze(folder).verdict
    assert (verdict.outcome, verdict.hosts) == ("attributed", (f"h{rank}",))
    assert len([*folder.rglob("*.began")]) == 3


def test_the_last_of_two_runs_is_judged_though_the_first_had_restarted(tmp_path):
    files = {
        f"{run}/agents/h{rank}/logs/rank-{rank}-g{generation}.log": (
            raised("KeyError: 1", rank) if rank == culprit else reset(rank)
        )
        for run, generation, culprit in (("b", 1, 1), ("a", 0, 0))
        for rank in (0, 1)
    }
    for logs_folder in saved(tmp_path, files).glob("*/agents/*/logs"):
        mark_the_job(logs_folder, View(ledger=15 if logs_folder.parts[-4] == "b" else 16))
    assert analyze(tmp_path).verdict.ranks == (0,)


def test_a_node_whose_clock_is_slow_keeps_its_logs_in_a_folder_that_jobs_share(tmp_path):
    def node(job, rank, at, culprit):
        ended = raised("KeyError: 1", rank) if rank == culprit else reset(rank)
        return f"7_{job}{rank}/attempt_0/0/stderr.log", [f"[W504 {at}:00.1 s.cpp:2] up", *ended]

    files = dict(node("zzzzzzz", rank, "06:00", 0) for rank in range(3))
    files |= dict(node("aaaaaaa", n, at, 2) for n, at in enumerate(("09:00", "09:00", "08:55")))
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.outcome, verdict.ranks) == ("attributed", (2,))


# ---- starts


@pytest.mark.parametrize("name", ["previous.log", "0.log"])
def test_the_container_before_counts_if_the_job_has_not_stepped_since(tmp_path, name):
    files = logs({2: []}, stepping=[0])
    files[f"{BROKEN}/{name}"] = launched("08:59:00") + started(places=[2]) + dies(ECC)
    files[f"{BROKEN}/train.log"] = launched("09:01:05")
    assert judged(tmp_path, files) == CULPRIT


def test_a_launch_that_only_waits_does_not_hide_the_failure_before_it(tmp_path):
    files = logs({2: dies(ECC)}, lost_a_peer, stepping=[0])
    files = {name: launched("08:59:00") + x + launched("09:11:05") for name, x in files.items()}
    assert judged(tmp_path, files) == CULPRIT


def test_steps_that_only_lie_after_a_failure_make_no_earlier_start_of_it(tmp_path):
    incident = Incident(740000, ("sigkill",))
    one_pod_after_another(incident, incident.write(tmp_path))
    assert judged(tmp_path) == ("attributed", tuple(incident.culprits))


# ---- accusers


def test_the_silent_host_that_a_killed_rank_waited_for_is_the_first_lead(tmp_path):
    KINDS["a_monitor_kills_a_waiter"](job := Job(0))
    assert pointed(job.write(tmp_path)) == ("lead", (job.one,))


def test_a_waiter_that_gave_up_is_not_convicted_by_the_paths_that_then_fail(tmp_path):
    def lose_it(place):
        said = "NCCL WARN NET/IB: Got completion from peer 10.9.0.2<4> with status=12"
        return [nccl(place, 0, said), *torchrun(place, 0, 1, at="09:00:55")]

    files = logs({1: dies("RuntimeError: the step took too long", 1)}, lose_it)
    assert pointed(tmp_path, files) == ("lead", (SOUND,))


def test_a_fault_on_a_peers_memory_convicts_nobody_beside_a_kill_that_is_reported_late(tmp_path):
    faulted = dies("RuntimeError: CUDA error: an illegal memory access was encountered", 1)
    outcome, hosts = judged(tmp_path, logs({1: faulted, 2: torchrun(2, 0, -9)}))
    assert (outcome, set(hosts)) == ("ambiguous", {SOUND, BROKEN})


def test_ras_names_one_of_two_hosts_if_another_process_there_answers(tmp_path):
    files = {"job.out": started(HOSTS[:2], range(2)) + steps()}
    files["ras.txt"] = ["  Process 7101 on node 10.9.0.2 managing GPU 1"]
    assert judged(tmp_path, files) == ("attributed", (HOSTS[1],))


def test_ras_names_no_address_that_hosts_share(tmp_path):
    files = {"job.out": [x.replace("10.9.0.3", "10.9.0.2") for x in started()] + steps()}
    files["ras.txt"] = ["  Process 7101 on node 10.9.0.2 managing GPU 1"]
    assert judged(tmp_path, files) == NOBODY


def test_a_host_whose_call_failed_for_no_known_cause_is_a_lead_and_not_cleared(tmp_path):
    error = "torch.distributed.DistBackendError: NCCL error in: Utils.cpp:94, unhandled"
    verdict = analyze(saved(tmp_path, {"job.out": started() + dies(error)})).verdict
    assert (shown(verdict), verdict.cleared) == (("lead", (BROKEN,)), ())


def test_no_host_that_raised_is_said_not_to_be_to_blame(tmp_path):
    files = logs({}, lambda place: dies("KeyError: 'a'", place))
    assert analyze(saved(tmp_path, files)).verdict.cleared == ()


@pytest.mark.parametrize("rank", [None, 0])
def test_a_retry_that_fails_before_any_step_does_not_hide_a_broken_gpu(tmp_path, rank):
    files = logs({2: dies(ECC)}, stepping=[0])
    files = {name: launched("08:59:00") + x + launched("09:11:05") for name, x in files.items()}
    files[f"{HOSTS[0]}/train.log"] += raised("OSError: [Errno 98] Address already in use", rank)
    outcome, hosts = judged(tmp_path, files)
    assert BROKEN in hosts and (outcome == "ambiguous" or hosts == (BROKEN,))


@pytest.mark.parametrize("others", [HOSTS, ()])
def test_the_eviction_that_broke_the_job_counts_though_its_pod_has_a_successor(tmp_path, others):
    events = [f"13m  Normal  Started  pod/{host}  Up" for host in others]
    events += [
        f"11m  Warning  Evicted  pod/{BROKEN}  Low",
        f"9s  Normal  Scheduled  pod/{BROKEN}  On",
    ]
    files = logs({}) | {"events.txt": events}
    del files[f"{BROKEN}/train.log"]
    assert judged(tmp_path, files) == CULPRIT


def test_containers_that_have_only_begun_do_not_hide_those_before(tmp_path):
    before = logs({2: dies(ECC)}, stepping=[])
    files = {name.replace("train", "previous"): lines for name, lines in before.items()}
    assert judged(tmp_path, files | dict.fromkeys(before, launched("09:11:05"))) == CULPRIT


def test_witnesses_that_had_joined_the_job_are_no_latecomers(tmp_path):
    said = "NCCL WARN socketStartConnect: Connect to 10.9.0.3<4> failed : No route to host"
    undated = [line.partition("| ")[2] for line in steps()]
    files = logs(
        {0: undated + raised("RuntimeError: Connection reset by peer", 0), 2: []},
        lambda place: [nccl(place, 0, said)],
        stepping=[],
    )
    assert judged(tmp_path, files) == CULPRIT


# ---- forms


def rows():
    """Each with its time in seconds, and its host."""
    files = logs({2: dies("KeyError: 1")}, lost_a_peer)
    each = (enumerate(files[f"{host}/train.log"]) for host in HOSTS)
    return sorted((n, host, x) for host, lines in zip(HOSTS, each, strict=True) for n, x in lines)


def journal(at_s, host, line):
    at = str((1_777_885_200 + at_s) * 10**6)
    return json.dumps({"__REALTIME_TIMESTAMP": at, "_HOSTNAME": host, "MESSAGE": line})


def test_rows_of_json_are_no_dump_whatever_their_files_name(tmp_path):
    files = {f"{host}.json": [journal(*x) for x in rows() if x[1] == host] for host in HOSTS}
    assert judged(tmp_path, files) == CULPRIT


@pytest.mark.parametrize(
    "form", ["2026-05-04T09:00:{:02}Z", "May 4, 2026 @ 09:00:{:02}.000", "json", "text"]
)
def test_an_export_may_have_its_latest_row_first(tmp_path, form):
    with (path := tmp_path / "export").open("w") as file:
        if form == "json":
            file.writelines(journal(*row) + "\n" for row in rows()[::-1])
        elif form == "text":
            file.writelines(f"May 04 09:00:{n:02} {h} sh[6]: {x}\n" for n, h, x in rows()[::-1])
        else:
            table = [(form.format(n), host, line) for n, host, line in rows()[::-1]]
            csv.writer(file).writerows([("@timestamp", "host", "message"), *table])
    verdict = analyze(tmp_path).verdict
    assert (verdict.outcome, verdict.hosts) == CULPRIT
    at = next(n for n, x in enumerate(path.read_text().splitlines(), 1) if "KeyError" in x)
    assert any(f"export:{at}: " in link.text for link in verdict.findings[0].chain)


def test_a_log_with_holes_is_still_read(tmp_path):
    log = saved(tmp_path, logs({2: dies(ECC)})) / BROKEN / "train.log"
    log.write_bytes(bytes(200_000) + b"\n" + log.read_bytes() + bytes(4096))
    assert analyze(tmp_path).verdict.claim == "fault"


def test_a_pod_may_be_named_by_a_common_word(tmp_path):
    ends = [raised("KeyError: 1", 2) if at == 1 else waited(at)[:2] for at in range(3)]
    lines = [x for at in range(3) for x in under(f"[pod/train-{at}/main] ", steps() + ends[at])]
    assert judged(tmp_path, {"pods.log": lines}) == ("attributed", ("train-1",))
