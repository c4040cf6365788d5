"""Wrong answers that are still given. The README's known issues describe each."""

import json

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS, raised, timed_out, torchrun, xid
from tests.analyze.outright import KINDS, Job
from tests.analyze.test_dumps import SHAPE, call, named
from tests.analyze.test_innocents import BROKEN, SOUND, judged, logs, lost_a_peer
from tests.analyze.traces import Run
from tests.analyze.wrapped import dies


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("nothing shows a kernel log's zone")
def test_an_old_record_that_the_kernel_logs_zone_moves_to_the_stall(tmp_path):
    """The ranks log in UTC, and `dmesg -T` was run five hours east of it."""
    assert judged(tmp_path, logs({}) | {f"{SOUND}/dmesg": [xid()]})[0] != "attributed"


@is_open("a dead host leaves the very same log")
def test_a_log_that_was_cut_at_the_last_step(tmp_path):
    assert judged(tmp_path, logs({1: []}))[0] != "attributed"


@is_open("a rank with a bug leaves the very same log")
def test_a_waiter_that_raises_with_no_word_of_its_wait_and_dates_no_step(tmp_path):
    files = logs({1: dies("RuntimeError: cannot go on", 1)}, lost_a_peer, stepping=[0])
    assert judged(tmp_path, files)[0] != "attributed"


@is_open("a sound host leaves the very same log")
def test_a_second_faulty_host_that_only_waited(tmp_path):
    """The second host's GPU has hung too, with no record."""
    assert set(judged(tmp_path, logs({2: dies("KeyError: 1")}))[1]) == {HOSTS[1], BROKEN}


@is_open("a dump does not count transfers by peer")
def test_a_gpu_that_dies_in_a_send_is_told_from_the_other_end(tmp_path):
    Run(SHAPE, dead={4: call(SHAPE, 4, "pp")}).write(tmp_path)
    assert named(tmp_path) == ("attributed", {4})


@is_open("its numbers are of a group whose members no file gives")
def test_an_odd_version_that_only_another_host_reports(tmp_path):
    KINDS["one_host_has_another_nccl"](job := Job(0))
    assert job.one in analyze(job.write(tmp_path)).verdict.hosts


@is_open("a kill ten minutes after the last step may be a monitor's, so both are candidates")
def test_a_gpu_that_faults_on_the_memory_of_a_peer_whose_kill_is_reported_late(tmp_path):
    faulted = dies("RuntimeError: CUDA error: an illegal memory access was encountered", 1)
    assert judged(tmp_path, logs({1: faulted, 2: torchrun(2, 0, -9)}))[1] == (BROKEN,)


@is_open("a file that hosts share does not show which of them said nothing")
@pytest.mark.parametrize(
    ("kind", "seed"), [("a_monitor_kills_a_waiter", 28), ("a_restart_moves_ranks_and_appends", 18)]
)
def test_a_silent_culprit_in_a_shared_file(tmp_path, kind, seed):
    KINDS[kind](job := Job(seed))
    assert job.culprits <= set(analyze(job.write(tmp_path)).verdict.hosts)


@is_open("a bug in the job leaves the very same logs")
def test_two_hosts_that_raise_alike_by_chance(tmp_path):
    endings = {at: dies("OSError: [Errno 5] Input/output error", at) for at in (1, 2)}
    assert set(judged(tmp_path, logs(endings))[1]) == {SOUND, BROKEN}


@is_open("nothing shows where the earlier run ends")
def test_an_earlier_run_that_no_line_marks_off(tmp_path):
    files = {f"rank{rank}.log": timed_out(rank) for rank in range(3)}
    files["rank1.log"][:0] = raised(
        "RuntimeError: CUDA error: uncorrectable ECC error encountered", 1
    )
    assert judged(tmp_path, files)[0] != "attributed"


@is_open("a sample of training data has the very same form")
def test_a_record_in_a_row_of_json_with_no_level(tmp_path):
    row = json.dumps({"content": xid()})
    assert judged(tmp_path, logs({}) | {f"{BROKEN}/out.log": [row]})[1] == (BROKEN,)
