"""A victim's error brings no name, in whatever words. All of it is model-labelled."""

import json
import string
import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS, nccl, raised, reset, started, timed_out, torchrun, under
from tests.analyze.outright import KINDS, Job
from tests.analyze.test_collected import saved, shown
from tests.analyze.test_innocents import BROKEN, NOBODY, SOUND, judged, logs, lost_a_peer, pointed
from tests.analyze.wrapped import dies, waited
from tests.open_bugs import open_bug

LIBRARY = "/venv/lib/python3.12/site-packages"
C10D = f"{LIBRARY}/torch/distributed/distributed_c10d.py"
# Each is a traceback's inner frames: the file, the function and the line of source.
EXCHANGES = {
    "a collective": [(C10D, "all_reduce", "work = group.allreduce([tensor], opts)")],
    "a transfer": [(C10D, "recv", "pg.recv([tensor], src, tag).wait()")],
    "a gathered object": [
        (C10D, "gather_object", "out[i] = _tensor_to_object(tensor, size, group)"),
        (C10D, "_tensor_to_object", "return _unpickler(io.BytesIO(buf)).load()"),
        ("plans.py", "__setstate__", "self.items = state[1]"),
    ],
    "DDP's check": [
        (f"{LIBRARY}/torch/distributed/utils.py", "_verify_param_shape_across_processes", "go()")
    ],
    "DDP's buffers": [("distributed.py", "_distributed_broadcast_coalesced", "go()")],
    "experts": [(f"{LIBRARY}/deep_ep/buffer.py", "dispatch", "self.runtime.dispatch(x)")],
    "a handle": [("fit.py", "finish", "handle.wait()")],
    "the script's wrapper": [("comms.py", "all_to_all_rows", "_ext.run(rows)")],
}
CALL = [(f"{LIBRARY}/requests/adapters.py", "send", "raise ConnectionError(e, request=request)")]
CLASSES = ["RuntimeError", "ValueError", "KeyError", "OSError", "Halt", "_pickle.UnpicklingError"]
WORDS = ["tensor", "loss", "bad", "sample", "[Errno 5]", "driver", "data", "failed", "code 6"]
ERRORS = st.builds(
    "{}: {}".format,
    st.sampled_from(CLASSES),
    st.lists(st.sampled_from(WORDS) | st.text(string.ascii_lowercase, min_size=1, max_size=6))
    .map(" ".join)
    .filter(bool),
)
JOB = {"job.json": [json.dumps({"hosts": HOSTS, "ranks_per_host": 2})]}
RESTS = {"time out": waited, "lose a peer": lost_a_peer, "say nothing": lambda place: []}


def traceback(frames, error, rank=2):
    lines = [
        x for at, name, code in frames for x in (f'  File "{at}", line 7, in {name}', f"    {code}")
    ]
    return under(f"[rank{rank}]: ", [*raised("")[:-1], *lines, error])


def ends(*lines, at="09:00:45"):
    """SOUND's first rank, within a step's time, as a host that fails by itself does."""
    return [*lines, *torchrun(1, 0, 1, at=at)]


def verdict_of(files):
    with tempfile.TemporaryDirectory() as folder:
        return analyze(saved(Path(folder), files)).verdict


@settings(max_examples=80, deadline=None, derandomize=True)
@given(
    where=st.sampled_from(list(EXCHANGES)),
    error=ERRORS,
    raised_again=st.none() | ERRORS,
    rest=st.sampled_from(list(RESTS)),
    stepping=st.sampled_from([range(4), [0], []]),
)
def test_rewording_a_victims_error_brings_no_name(where, error, raised_again, rest, stepping):
    lines = traceback(EXCHANGES[where], error)
    if raised_again:
        lines += ["[rank2]: During handling of the above exception, another exception occurred:"]
        lines += raised(raised_again, 2)
    verdict = verdict_of(logs({1: ends(*lines)}, RESTS[rest], stepping))
    assert (verdict.outcome, verdict.hosts) == NOBODY
    assert SOUND in [lead.host for lead in verdict.leads]


@settings(max_examples=30, deadline=None, derandomize=True)
@given(error=ERRORS)
def test_rewording_a_failed_call_to_a_dead_host_brings_no_name(error):
    verdict = verdict_of(logs({1: ends(*traceback(CALL, error)), 2: []}))
    assert verdict.outcome != "attributed"
    assert BROKEN in [lead.host for lead in verdict.leads]


@pytest.mark.parametrize(
    "frames",
    [
        [(C10D, "init_process_group", "store, rank, size = next(rendezvous_iterator)")],
        [(f"{LIBRARY}/torch/distributed/pipelining/stage.py", "forward_one_chunk", "go()")],
        [("fit.py", "all_gather_and_score", "score(x)"), ("fit.py", "score", "x['a']")],
        [("fit.py", "unpack", "tar.wait()"), ("/usr/lib/subprocess.py", "wait", "self._p.wait()")],
        CALL,
    ],
)
def test_an_error_outside_any_exchange_still_convicts(tmp_path, frames):
    files = logs({1: ends(*traceback(frames, "KeyError: 'a'"))})
    assert judged(tmp_path, files) == ("attributed", (SOUND,))


def test_an_errors_later_lines_may_tell_of_its_wait(tmp_path):
    """DDP's collectives run within the backward pass, and leave no frame."""
    error = raised("RuntimeError: OPS function error in a device kernel, code 6", 2)
    later = "[rank2]: EI0006: Getting socket times out. The remote rank did not send its data"
    assert judged(tmp_path, logs({1: ends(*error, later)}, lambda place: [])) == NOBODY


def test_a_name_that_could_not_be_looked_up_leaves_no_list_of_one():
    folder = Path(__file__).parents[1] / "bugs/reports/incidents/name-server-down-at-launch"
    assert shown(analyze(folder).verdict) == ("lead", ("elm-09",))


def test_a_neighbours_frames_are_not_taken_for_a_ranks_own(tmp_path):
    own = raised("KeyError: 'a'", 2)
    other = traceback(EXCHANGES["a collective"], reset()[-1], rank=3)
    files = logs({1: ends(*own[:-1], *other[:-1], own[-1], other[-1])})
    assert judged(tmp_path, files) == ("attributed", (SOUND,))


@pytest.mark.parametrize(
    ("server", "outcome"),
    [
        (BROKEN, "lead"),
        ("10.9.0.3", "lead"),
        ("10.9.0.2", "attributed"),
        ("hub.example", "attributed"),
    ],
)
def test_a_server_on_another_host_of_the_job_may_have_failed(tmp_path, server, outcome):
    error = f"urllib.error.URLError: http://{server}:8000/score: [Errno 111] Connection refused"
    assert pointed(tmp_path, logs({1: ends(*raised(error, 2))})) == (outcome, (SOUND,))


@pytest.mark.parametrize(
    "said",
    [
        "DeepEP timeout for dispatch receivers, rank 2, responsible_channel = 3",
        "HYBRID-EP ALLGATHER TIMEOUT: expecting 12 got 8",
        "[FATAL] CUDASymmetricMemory::barrier: rank 2 failed to receive signal from rank 5",
    ],
)
@pytest.mark.parametrize("is_one_file", [False, True])
def test_a_kernel_that_gives_up_a_wait_convicts_nobody(tmp_path, said, is_one_file):
    trap = raised("RuntimeError: CUDA error: unspecified launch failure", 2)

    def files(*lines):
        each = logs({1: ends(*lines)}, lambda place: [], stepping=[0])
        return {"job.out": [x for log in each.values() for x in log]} if is_one_file else each

    assert judged(tmp_path / "trapped", files(said, *trap)) == NOBODY
    assert judged(tmp_path / "failed", files(*trap)) == ("attributed", (SOUND,))


@pytest.mark.parametrize(
    ("axes", "outcome"),
    [({"pp": 4, "dp": 2}, "lead"), ({"tp": 4, "dp": 2}, "lead"), ({"dp": 8}, "attributed")],
)
def test_a_bad_number_may_be_of_any_host_of_its_replica(tmp_path, axes, outcome):
    job = {"job.json": [json.dumps({"hosts": HOSTS, "ranks_per_host": 2} | axes)]}
    files = logs({1: ends(*raised("FloatingPointError: the loss is NaN", 2))}) | job
    assert pointed(tmp_path, files) == (outcome, (SOUND,))


@pytest.mark.parametrize(("at", "outcome"), [("09:10:51", "attributed"), ("09:14:00", "lead")])
def test_a_host_that_lost_its_peer_long_after_a_time_out_was_not_waiting(tmp_path, at, outcome):
    def loses_it(place):
        return reset(2 * place) + reset(2 * place + 1) + torchrun(place, 0, 1, at=at)

    gave_up = raised("RuntimeError: Timed out waiting 600000ms for recv operation to complete", 3)
    files = logs({1: gave_up + torchrun(1, 1, 1)}, loses_it)
    assert pointed(tmp_path, files) == (outcome, (SOUND,))


def test_a_monitors_kill_leaves_no_list_of_one(tmp_path):
    for seed in range(12):
        KINDS["a_monitor_kills_a_waiter"](job := Job(seed))
        verdict = analyze(job.write(tmp_path / str(seed))).verdict
        assert job.culprits or (verdict.outcome, verdict.hosts) == NOBODY, seed


# ---- logs that were not collected whole


def a_hung_rank():
    """BROKEN's second rank hangs. Its neighbour times out with the rest."""
    return logs({2: timed_out(4) + torchrun(2, 0, -6)}, lambda at: timed_out(2 * at, 2 * at + 1))


@pytest.mark.parametrize("missing", [[0], [0, 3]])
def test_a_missing_log_does_not_clear_a_hung_ranks_host(tmp_path, missing):
    files = a_hung_rank() | JOB
    assert verdict_of(files).hosts == (BROKEN,)
    for at in missing:
        del files[f"{HOSTS[at]}/train.log"]
    verdict = verdict_of(files)
    assert (verdict.outcome, verdict.cleared) == ("unattributed", ())
    assert BROKEN in [lead.host for lead in verdict.leads]


def test_logs_that_are_joined_end_to_end_do_not_clear_it():
    files = a_hung_rank()
    files[f"{BROKEN}/train.log"] = files.pop(f"{BROKEN}/train.log")
    verdict = verdict_of({"job.log": [line for lines in files.values() for line in lines]})
    assert BROKEN in (*verdict.hosts, *(lead.host for lead in verdict.leads))
    assert BROKEN in verdict.hosts or verdict.outcome == "unattributed"


@pytest.mark.parametrize("kept", range(10, 26))
def test_an_error_whose_time_out_tail_has_cut_off_convicts_nobody(kept):
    files = a_hung_rank() | JOB
    files[f"{SOUND}/train.log"] += ends(*raised("KeyError: 'saved'", 2), at="09:10:50")
    for at in (0, 3):
        files[f"{HOSTS[at]}/train.log"] += torchrun(at, 0, -6)
    verdict = verdict_of({name: lines[-kept:] for name, lines in files.items()})
    assert BROKEN in verdict.hosts or verdict.outcome == "unattributed"


def test_a_tail_still_convicts_if_every_other_rank_is_seen_to_wait():
    files = logs({2: dies("KeyError: 1")}, lambda at: timed_out(2 * at, 2 * at + 1))
    files[f"{BROKEN}/train.log"] = dies("KeyError: 1")[1:] + started(places=[2])
    assert shown(verdict_of(files)) == ("attributed", (BROKEN,))


def test_a_scripts_syntax_error_has_no_heading_and_is_no_tail(tmp_path):
    error = ['  File "fit.py", line 3', "    x = = 1", "        ^", "SyntaxError: invalid syntax"]
    files = logs({}, lambda at: timed_out(2 * at) + torchrun(at, 0, -6), stepping=[])
    files[f"{BROKEN}/train.log"] = error + torchrun(2, 1, 1, at="09:00:50")
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


@open_bug("a lone log that is cut at a traceback looks whole")
def test_a_lone_log_that_is_cut_at_a_second_traceback_convicts_nobody(tmp_path):
    files = a_hung_rank() | JOB
    files[f"{SOUND}/train.log"] = ends(*raised("KeyError: 'saved'", 2), at="09:10:50")
    assert judged(tmp_path, files) != ("attributed", (SOUND,))


def loses_it_by_name(place, at):
    error = reset()[-1].replace("10.200.0.9", BROKEN)
    return raised(error, 2 * place) + torchrun(place, 0, 1, at=at)


ROLL_CALL = "RuntimeError: [Rank 0]: Ranks 4, 5 failed to pass monitoredBarrier in 600000 ms"
CLOSED = f"misc/socket.cc:50 NCCL WARN socketProgress: Connection closed by remote peer {BROKEN}<9>"
WORDS_THAT_IT_IS_GONE = {
    "ssh": logs({}) | {"launch.log": [f"ssh: connect to host {BROKEN} port 22: No route to host"]},
    "a roll call": logs({0: raised(ROLL_CALL, 0) + torchrun(0, 0, 1)}),
    "a peer, with all ranks waiting": logs({1: [nccl(1, 0, CLOSED), *waited(1)]}),
    "a peer, within a step": logs({1: loses_it_by_name(1, "09:00:50")}),
}


@pytest.mark.parametrize("word", WORDS_THAT_IT_IS_GONE)
@pytest.mark.parametrize("kept", [0, 6])
def test_a_host_that_is_said_to_be_gone_is_listed_without_its_last_lines(tmp_path, word, kept):
    files = WORDS_THAT_IT_IS_GONE[word] | JOB
    if lines := files.pop(f"{BROKEN}/train.log")[:kept]:
        files[f"{BROKEN}/train.log"] = lines
    assert judged(tmp_path, files) == ("ambiguous", (BROKEN,))


def test_a_host_with_no_log_may_have_been_lost_as_it_gave_up_on_a_hung_rank(tmp_path):
    files = logs({1: loses_it_by_name(1, "09:10:50")}) | JOB
    del files[f"{BROKEN}/train.log"]
    assert judged(tmp_path, files) == NOBODY


# ---- a script's own wait, and data that came of another rank

ALL_STEP = pytest.param(range(4), marks=open_bug("one rank speaks for its host"))


@pytest.mark.parametrize("stepping", [[0], ALL_STEP])
@pytest.mark.parametrize("error", ["FileNotFoundError: [Errno 2] 'a.pt'", "ValueError: 7 of 8"])
def test_an_error_after_a_long_pause_may_end_a_wait_for_a_hung_rank(tmp_path, error, stepping):
    endings = {1: ends(*raised(error, 2), at="09:10:45"), 2: timed_out(4) + torchrun(2, 0, -6)}
    files = logs(endings, stepping=stepping)
    assert judged(tmp_path, files) == ("ambiguous", (BROKEN, SOUND))


@pytest.mark.parametrize(
    ("where", "outcome"), [("a gathered object", "lead"), ("a collective", "attributed")]
)
def test_only_an_objects_size_comes_of_another_rank(tmp_path, where, outcome):
    error = "torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 4096.00 GiB"
    files = logs({1: ends(*traceback(EXCHANGES[where], error))})
    assert pointed(tmp_path, files) == (outcome, (SOUND,))
