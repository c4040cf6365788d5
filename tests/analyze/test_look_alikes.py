"""Two jobs leave the same files, and failed for different reasons. The answer is true of both.

Each job is its files and the hosts on which its trouble began. All of it is model-labelled.
"""

import json

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import (
    HOSTS,
    nccl,
    raised,
    started,
    steps,
    timed_out,
    torchrun,
    xid,
)
from tests.analyze.outright import KINDS, Job
from tests.analyze.test_collected import run, saved, shown
from tests.analyze.test_dumps import SHAPE, call
from tests.analyze.test_innocents import BROKEN, SOUND, judged, logs, lost_a_peer, pointed
from tests.analyze.traces import STEPS, Run, program
from tests.analyze.wrapped import ECC, dies, waited

ZONED = "2026-05-04T09:00:44+00:00 " + xid().partition("] ")[2]


def true_of_both(folder, one, other):
    assert one[0] == other[0] and one[1] != other[1]
    verdict = analyze(saved(folder, one[0])).verdict
    for _, origins in (one, other):
        assert verdict.outcome != "attributed" or origins.issuperset(verdict.hosts)
        assert verdict.outcome != "ambiguous" or origins.issubset(verdict.hosts)
        assert origins.isdisjoint(each.host for each in verdict.cleared)
    return verdict


def leads(verdict):
    return [lead.host for lead in verdict.leads]


# ---- weak evidence gives a lead


def test_a_record_whose_log_names_no_zone_may_be_hours_old(tmp_path):
    def job(hours_old, hours_east):
        record = xid(f"{9 - hours_old + hours_east:02}:00:44")
        return logs({}) | {f"{SOUND}/dmesg": [record]}, set() if hours_old else {SOUND}

    assert shown(true_of_both(tmp_path, job(0, 0), job(5, 5))) == ("lead", (SOUND,))
    assert judged(tmp_path, {f"{SOUND}/dmesg": [ZONED]}) == ("attributed", (SOUND,))


@pytest.mark.parametrize("stepping", [range(4), [0], []])
def test_a_log_that_just_stops_may_have_been_cut(tmp_path, stepping):
    verdict = analyze(saved(tmp_path, logs({1: []}, stepping=stepping))).verdict
    assert (verdict.outcome, verdict.hosts, leads(verdict)) == ("unattributed", (), [SOUND])
    assert "cut" in verdict.leads[0].why


def test_a_log_that_just_stops_is_no_complete_list_of_candidates(tmp_path):
    assert judged(tmp_path, logs({1: []}))[0] == "unattributed"


def test_a_log_that_lost_just_its_last_lines_gets_a_verdict_that_says_what_it_rests_on(tmp_path):
    """A GPU hangs inside a collective, so that every host times out. One log then loses its end."""
    whole = logs({})
    assert judged(tmp_path / "whole", whole) == ("unattributed", ())
    path = f"{SOUND}/train.log"
    cut = whole | {path: whole[path][: -len(waited(1))]}
    assert cut == logs({1: []})  # which is what that host leaves if it dies
    verdict = analyze(saved(tmp_path / "cut", cut)).verdict
    assert (shown(verdict), verdict.claim) == (("lead", (SOUND,)), None)
    assert verdict.summary.endswith("unless the last lines logged there were lost")
    assert "any host may be the origin" in verdict.findings[0].check
    assert not verdict.cleared


def test_a_log_that_was_cut_is_not_named_beside_a_fault(tmp_path):
    verdict = analyze(saved(tmp_path, logs({1: [], 2: dies("KeyError: 1")}))).verdict
    assert (verdict.outcome, verdict.hosts, leads(verdict)) == ("attributed", (BROKEN,), [SOUND])


def test_a_silence_is_named_if_a_peer_or_a_second_file_bears_it_out(tmp_path):
    closed = nccl(0, 0, "NCCL WARN Connection closed by remote peer 10.9.0.2<4>")
    files = logs({0: [closed, *waited(0)], 1: []})
    assert judged(tmp_path / "peer", files) == ("attributed", (SOUND,))
    files = {
        f"{HOSTS[rank // 2]}/rank{rank}.log": steps() + timed_out(rank) * (rank // 2 != 1)
        for rank in range(8)
    }
    assert judged(tmp_path / "files", files) == ("attributed", (SOUND,))


@pytest.mark.parametrize("stepping", [[0], []])
@pytest.mark.parametrize(
    ("error", "others", "outcome"),
    [
        ("RuntimeError: cannot go on", lost_a_peer, "lead"),
        ("__main__.Halt: no", lost_a_peer, "lead"),
        ("RuntimeError: cannot go on", waited, "attributed"),  # no host was late
        ("RuntimeError: mat1 and mat2 shapes cannot be multiplied", lost_a_peer, "attributed"),
        ("ValueError: cannot go on", lost_a_peer, "attributed"),
    ],
)
def test_an_undated_error_that_tells_no_cause_may_have_ended_a_wait(
    tmp_path, stepping, error, others, outcome
):
    assert pointed(tmp_path, logs({1: dies(error, 1)}, others, stepping)) == (outcome, (SOUND,))


def test_an_undated_kill_beside_a_host_that_never_came_may_be_a_monitors(tmp_path):
    files = logs({1: torchrun(1, 0, -9), 2: []}, stepping=())
    assert judged(tmp_path, files) == ("ambiguous", (BROKEN, SOUND))


@pytest.mark.parametrize("has_a_start", [False, True])
def test_an_error_above_a_time_out_may_be_of_an_earlier_run(tmp_path, has_a_start):
    files = {f"{HOSTS[rank]}/rank{rank}.log": timed_out(rank) for rank in range(4)}
    begun = started(places=[1], gpus=1) * has_a_start
    files[f"{SOUND}/rank1.log"][:0] = begun + raised(ECC, 1)
    assert pointed(tmp_path, files) == ("attributed" if has_a_start else "lead", (SOUND,))


def test_an_agents_log_may_be_of_an_earlier_and_larger_job(tmp_path):
    files = {f"agents/{HOSTS[r]}/logs/rank-{r}-g1.log": timed_out(r) for r in range(2)}
    files[f"agents/{BROKEN}/logs/rank-2-g0.log"] = raised(ECC, 2)
    assert pointed(tmp_path, files) == ("lead", (BROKEN,))


@pytest.mark.parametrize(
    ("kind", "seed"), [("a_monitor_kills_a_waiter", 28), ("a_restart_moves_ranks_and_appends", 18)]
)
def test_no_list_is_given_while_a_rank_is_unaccounted_for(tmp_path, kind, seed):
    KINDS[kind](job := Job(seed))
    verdict = analyze(job.write(tmp_path)).verdict
    assert (verdict.outcome, verdict.hosts) == ("unattributed", ())
    assert verdict.leads


def test_leads_are_in_the_json(tmp_path):
    (lead,) = run(saved(tmp_path, logs({}) | {f"{SOUND}/dmesg": [xid()]}))["leads"]
    assert lead["host"] == SOUND and f"{SOUND}/dmesg:1: {xid()}" in lead["why"]


@pytest.mark.parametrize(("has_nccl_lines", "last_rank"), [(False, 1), (True, 1), (True, 2)])
def test_an_arrays_task_that_caught_an_error_is_a_run_of_its_own(
    tmp_path, has_nccl_lines, last_rank
):
    def task(at, caught, last):
        begun = started(HOSTS[at:][:1], [0], gpus=4) * has_nccl_lines
        rank = last_rank if at else 1
        ended = raised(last, rank) + torchrun(0, rank, 1, "09:20:00", HOSTS[at])
        return begun + steps() + caught + steps(600, 10) + ended

    oom = ["[rank0]: torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 2.00 GiB."]
    files = {"slurm-5_0.out": task(0, oom, ECC), "slurm-5_1.out": task(1, [], "KeyError: 1")}
    assert judged(tmp_path, files) == ("attributed", (HOSTS[1],))


# ---- what no file can decide


def test_a_second_fault_may_leave_no_trace(tmp_path):
    def job(*hung_gpus):
        """A rank whose GPU hangs times out in the same words as one that waits."""
        endings = {2: dies("KeyError: 1")} | {at: waited(at) for at in hung_gpus}
        return logs(endings), {BROKEN, *(HOSTS[at] for at in hung_gpus)}

    verdict = true_of_both(tmp_path, job(), job(1))
    assert (verdict.outcome, verdict.hosts) == ("attributed", (BROKEN,))


def test_two_hosts_raise_alike_by_chance_or_for_one_cause(tmp_path):
    files = logs({at: dies("OSError: [Errno 5] Input/output error", at) for at in (1, 2)})
    two_drives, one_server = (files, {SOUND, BROKEN}), (files, set())
    verdict = true_of_both(tmp_path, two_drives, one_server)
    assert (verdict.outcome, set(leads(verdict))) == ("unattributed", {SOUND, BROKEN})


def test_a_row_of_json_with_no_level_is_a_record_or_a_sample(tmp_path):
    row = json.dumps({"content": ZONED})
    files = logs({}) | {f"{BROKEN}/out.log": [row]}
    record, sample = (files, {BROKEN}), (files, set())
    assert shown(true_of_both(tmp_path / "out", record, sample)) == ("lead", (BROKEN,))
    in_a_kernels = logs({}) | {f"{BROKEN}/dmesg": [row]}
    assert judged(tmp_path / "dmesg", in_a_kernels) == ("attributed", (BROKEN,))


def with_an_odd_nccl(odd, announces=False):
    """The first host shares a group of two with the odd one, and is the only one to report."""
    said = "Mismatched NCCL version detected : rank 1 version 22703 rank 0 version 22809"
    files = logs({0: [nccl(0, 0, f"NCCL WARN {said}"), *torchrun(0, 0, 1)]}, lambda at: [], ())
    for at, lines in enumerate(files.values() if announces else ()):
        release = "2.27.3" if at == odd else "2.28.9"
        lines.insert(1, nccl(at, 0, f"NCCL INFO NCCL version {release}+cuda12.9"))
    return files, {HOSTS[odd]}


def test_a_mismatch_in_a_group_of_unknown_members_names_nobody(tmp_path):
    verdict = true_of_both(tmp_path, with_an_odd_nccl(1), with_an_odd_nccl(2))
    assert verdict.outcome == "unattributed"


@pytest.mark.parametrize("odd", [1, 2])
def test_the_odd_version_is_named_if_the_hosts_announce_theirs(tmp_path, odd):
    assert judged(tmp_path, with_an_odd_nccl(odd, True)[0]) == ("attributed", (HOSTS[odd],))


def test_a_gpu_that_dies_in_a_transfer_may_be_at_either_end(tmp_path):
    received = call(SHAPE, 4, "pp")
    calls = program(SHAPE, 1)
    sent = calls.index(("pp", "send", 2), 3 * len(calls) // STEPS)
    receiver, sender = Run(SHAPE, dead={4: received}), Run(SHAPE, undelivered={2: sent})
    assert (receiver.culprits, sender.culprits) == ({4}, {2})
    for rank in range(SHAPE.ranks):
        assert receiver.dump(rank, 1, 20, True) == sender.dump(rank, 1, 20, True)
    receiver.write(tmp_path)
    verdict = analyze(tmp_path).verdict
    assert (verdict.outcome, verdict.ranks) == ("ambiguous", (2, 4))
    assert verdict.summary == "ranks 2, 4 waited on each other"


def test_a_gpu_faults_by_itself_or_on_the_memory_of_a_killed_peer(tmp_path):
    faulted = dies("RuntimeError: CUDA error: an illegal memory access was encountered", 1)
    files = logs({1: faulted, 2: torchrun(2, 0, -9)})
    reaped_late, killed_as_it_waited = (files, {BROKEN}), (files, {SOUND})
    verdict = true_of_both(tmp_path, reaped_late, killed_as_it_waited)
    assert (verdict.outcome, set(verdict.hosts)) == ("ambiguous", {SOUND, BROKEN})
