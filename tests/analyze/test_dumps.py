import gzip
import json
import os
import pickle
import random
import re
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from firstfault.analyze.report import analyze
from firstfault.cli.main import main
from tests.analyze.incidents import Incident
from tests.analyze.traces import STEPS, Run, Shape, program

NVIDIA = Path(__file__).parents[3] / "shared" / "flight-recorder"
SHAPE = Shape(2, 4, 3)


def call(shape, rank, axis):
    """The rank's first call on this axis, in its fourth step."""
    calls = program(shape, shape.group(rank, "pp").index(rank))
    return next(at for at in range(3 * len(calls) // STEPS, len(calls)) if calls[at][0] == axis)


def named(folder):
    verdict = analyze(folder).verdict
    return verdict.outcome, set(verdict.ranks)


def save(folder, dumps):
    for rank, dump in dumps.items():
        (folder / f"trace_{rank}").write_bytes(pickle.dumps(dump))


@pytest.mark.skipif(not NVIDIA.exists(), reason="../shared/flight-recorder is absent")
def test_nvidias_real_dumps():
    for truth in sorted(NVIDIA.glob("*/fault_injection.log")):
        ranks = [int(rank) for rank in re.findall(r"^Rank (\d+)", truth.read_text(), re.MULTILINE)]
        result = CliRunner().invoke(main, ["analyze", str(truth.parent), "--json"])
        verdict = json.loads(result.stdout)
        assert (verdict["outcome"], verdict["ranks"], verdict["hosts"]) == ("attributed", ranks, [])
        assert "host-of" not in CliRunner().invoke(main, ["analyze", str(truth.parent)]).stdout


@pytest.mark.parametrize("order", ["tp-pp-dp", "tp-dp-pp"])
@pytest.mark.parametrize(
    ("fault", "axis"),
    [("hung", "tp"), ("hung", "pp"), ("hung", "dp"), ("dead", "tp"), ("dead", "dp")],
)
def test_the_one_rank_is_named(tmp_path, order, fault, axis):
    shape = Shape(2, 4, 3, order)
    for seed, rank in enumerate((0, 5, 11, 14, 18, 23)):
        run = Run(shape, **{fault: {rank: call(shape, rank, axis)}})
        keep = (0, 20, 200)[seed % 3]
        run.write(tmp_path / str(seed), seed=seed, max_ahead=12, keep=keep, as_json=seed > 2)
        assert named(tmp_path / str(seed)) == ("attributed", {rank})


def test_a_hang_and_a_dead_gpu_together(tmp_path):
    Run(SHAPE, hung={3: call(SHAPE, 3, "tp")}, dead={20: call(SHAPE, 20, "tp")}).write(tmp_path)
    assert named(tmp_path) == ("attributed", {3, 20})


def test_a_gpu_that_dies_in_a_receive_is_among_the_candidates(tmp_path):
    Run(SHAPE, dead={4: call(SHAPE, 4, "pp")}).write(tmp_path)
    outcome, ranks = named(tmp_path)
    assert outcome == "ambiguous"
    assert 4 in ranks


def test_a_hung_rank_is_not_hidden_by_a_send_in_the_background(tmp_path):
    shape = Shape(2, 2, 1)
    run = Run(shape, hung={0: call(shape, 0, "tp") + 1})
    dumps = {rank: run.dump(rank, 1, 20, True) for rank in range(shape.ranks)}
    for rank in (0, 1):
        send = [e for e in dumps[rank]["entries"] if "send" in e["profiling_name"]][-1]
        send.update(state="scheduled", retired=False, profiling_name="nccl:recv 0<-1")
    save(tmp_path, dumps)
    assert named(tmp_path) == ("attributed", {0})


def test_finished_batches_of_sends_are_not_pending(tmp_path):
    run = Run(SHAPE, hung={4: call(SHAPE, 4, "tp")})
    dumps = {rank: run.dump(rank, 1, 20, True) for rank in range(SHAPE.ranks)}
    for dump in dumps.values():
        batched = []
        for entry in dump["entries"]:
            if entry["is_p2p"]:
                batched.append(entry | {"state": "scheduled", "retired": False})
                entry = entry | {"profiling_name": "nccl:coalesced"}
            batched.append(entry)
        dump["entries"] = batched
    save(tmp_path, dumps)
    assert named(tmp_path) == ("attributed", {4})


@pytest.mark.parametrize("change", [{"is_p2p": False}, {"profiling_name": "nccl:recv"}])
def test_sends_that_are_not_marked_or_name_no_peer(tmp_path, change):
    run = Run(SHAPE, hung={4: call(SHAPE, 4, "tp")})
    dumps = {rank: run.dump(rank, 1, 20, True) for rank in range(SHAPE.ranks)}
    for dump in dumps.values():
        dump["entries"] = [e | change if e["is_p2p"] else e for e in dump["entries"]]
    save(tmp_path, dumps)
    assert named(tmp_path) == ("attributed", {4})


def test_the_odd_operation_out(tmp_path):
    shape = Shape(1, 1, 4)
    run = Run(shape, hung={0: 3})
    run.hung.clear()
    dumps = {rank: run.dump(rank, 1, 20, True) for rank in range(4)}
    dumps[2]["entries"][-1]["profiling_name"] = "nccl:_all_gather_base"
    save(tmp_path, dumps)
    assert named(tmp_path) == ("attributed", {2})


def test_a_gpu_that_dies_in_a_send_is_a_candidate_with_the_other_end(tmp_path):
    """Both ends' dumps show the transfer begun, and no more."""
    Run(SHAPE, dead={4: call(SHAPE, 4, "pp")}).write(tmp_path)
    outcome, ranks = named(tmp_path)
    assert (outcome, 4 in ranks, len(ranks)) == ("ambiguous", True, 2)


def test_a_healthy_job_blames_nobody(tmp_path):
    Run(SHAPE).write(tmp_path)
    assert named(tmp_path) == ("unattributed", set())


@pytest.mark.parametrize("lost", [4, 9])
@pytest.mark.parametrize("keep_bytes", [None, 0, 700])
def test_a_lost_dump_changes_nothing_unless_it_is_the_culprits(tmp_path, lost, keep_bytes):
    Run(SHAPE, hung={4: call(SHAPE, 4, "tp")}).write(tmp_path)
    path = tmp_path / f"trace_{lost}"
    path.write_bytes(path.read_bytes()[:keep_bytes])
    if keep_bytes is None:
        path.unlink()
    report = analyze(tmp_path)
    if lost == 4 and keep_bytes:  # it lived to write one, which may show it waiting too
        assert (report.verdict.outcome, report.verdict.ranks) == ("unattributed", ())
        assert report.verdict.summary == "nothing shows how rank 4 ended: trace_4 could not be read"
    else:
        outcome = "unattributed" if lost == 4 else "attributed"
        assert (report.verdict.outcome, report.verdict.ranks) == (outcome, (4,))
    assert report.ranks_without_files == [lost]
    assert [each.path for each in report.skipped] == ([] if keep_bytes is None else [path.name])


@pytest.mark.parametrize("steps", [1, STEPS])
def test_a_dump_that_an_earlier_failure_left_is_not_read(tmp_path, steps):
    Run(SHAPE, hung={4: call(SHAPE, 4, "tp")}).write(tmp_path)
    stale = Run(SHAPE, hung={4: steps * len(program(SHAPE, 2)) // STEPS}).dump(4, 1, 20, True)
    for entry in stale["entries"]:
        entry["time_created_ns"] -= 3600 * 10**9
    save(tmp_path, {4: stale})
    report = analyze(tmp_path)
    assert (report.verdict.outcome, report.verdict.ranks) == ("unattributed", (4,))
    assert "another run" in report.skipped[0].why


def test_gzipped_dumps_in_their_hosts_folders_name_the_host(tmp_path):
    Run(SHAPE, hung={13: call(SHAPE, 13, "tp")}).write(tmp_path)
    for rank in range(SHAPE.ranks):
        path, folder = tmp_path / f"trace_{rank}", tmp_path / f"n{9 - rank // 4}"
        folder.mkdir(exist_ok=True)
        (folder / f"trace_{rank}.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()
    assert analyze(tmp_path).verdict.hosts == ("n6",)


def test_logs_and_dumps_together(tmp_path):
    incident = Incident(0, ("xid_hang",), shape=SHAPE)
    rank = min(incident.stopped)
    Run(SHAPE, dead={rank: call(SHAPE, rank, "tp")}).write(incident.write(tmp_path) / "dumps")
    verdict = analyze(tmp_path).verdict
    assert (set(verdict.hosts), verdict.ranks) == (incident.culprits, (rank,))


def test_a_pickle_never_runs_code(tmp_path):
    class Planted:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "ran"),)

    Run(SHAPE, hung={4: call(SHAPE, 4, "tp")}).write(tmp_path)
    save(tmp_path, {9: {"pg_config": Planted()}})
    report = analyze(tmp_path)
    assert not (tmp_path / "ran").exists()
    assert "refers to code" in report.skipped[0].why
    assert report.verdict.ranks == (4,)


@pytest.mark.parametrize(
    "data",
    [
        b"\x80\x02}r\xff\xff\xff\x7f.",  # a memo slot two billion along
        b"\x80\x02})" + b"\x85" * 2_000_000 + b"Ns.",  # a key that overflows the stack when hashed
    ],
    ids=["memory", "stack"],
)
def test_a_pickle_that_would_end_the_reader_is_only_skipped(tmp_path, data):
    Run(SHAPE, hung={4: call(SHAPE, 4, "tp")}).write(tmp_path)
    (tmp_path / "trace_9").write_bytes(data)
    command = [sys.executable, "-m", "firstfault", "analyze", str(tmp_path), "--json"]
    verdict = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert [each["path"] for each in verdict["skipped"]] == ["trace_9"]
    assert verdict["ranks"] == [4]


@pytest.mark.parametrize("seed", range(30))
def test_damaged_dumps_still_get_a_verdict(tmp_path, seed):
    rng = random.Random(seed)
    Run(SHAPE, hung={4: call(SHAPE, 4, "tp")}).write(tmp_path, max_ahead=5, as_json=seed % 2 == 0)
    for path in sorted(tmp_path.iterdir())[1:]:
        data = bytearray(path.read_bytes())
        digits = [at for at, byte in enumerate(data) if chr(byte).isdigit()]
        for at in rng.sample(digits, 12):
            data[at] = rng.choice(b"123456789")
        if rng.random() < 0.3:
            data[rng.randrange(len(data))] = rng.randrange(256)
        path.write_bytes(data)
    assert analyze(tmp_path).verdict.outcome in ("attributed", "ambiguous", "unattributed")


GLOO_JOB = """
import datetime, sys, time, torch, torch.distributed as dist
rank, folder = int(sys.argv[1]), sys.argv[2]
dist.init_process_group("gloo", f"file://{folder}/.store", rank=rank, world_size=4)
short = datetime.timedelta(seconds=5)
pairs = [dist.new_group(ranks, timeout=short) for ranks in ([0, 1], [2, 3])]
everyone = dist.new_group(timeout=short)
try:
    for step in range(3):
        if (step, rank) == (2, 3):
            time.sleep(6)
            break
        dist.all_reduce(torch.ones(2), group=pairs[rank // 2])
        dist.all_reduce(torch.ones(2), group=everyone)
except RuntimeError:
    pass
c10d = torch._C._distributed_c10d
open(f"{folder}/pickle/trace_{rank}", "wb").write(c10d._dump_fr_trace())
open(f"{folder}/json/trace_{rank}.json", "wb").write(c10d._dump_fr_trace_json())
"""


@pytest.mark.processes
def test_real_gloo_dumps_taken_after_the_time_out(tmp_path):
    pytest.importorskip("torch")
    for form in ("pickle", "json"):
        (tmp_path / form).mkdir()
    env = os.environ | {"TORCH_FR_BUFFER_SIZE": "100", "GLOO_SOCKET_IFNAME": "lo"}
    command = [sys.executable, "-c", GLOO_JOB]
    for rank in [subprocess.Popen([*command, str(n), str(tmp_path)], env=env) for n in range(4)]:
        rank.wait()
    assert named(tmp_path / "pickle") == named(tmp_path / "json") == ("attributed", {3})


def test_gloo_retires_operations_that_did_not_match(tmp_path):
    def dump(rank):
        names = ["gloo:all_reduce", "gloo:broadcast" if rank == 2 else "gloo:all_reduce"]
        entry = {"process_group": ("0", "default_pg"), "state": "scheduled", "retired": True}
        entries = [
            entry | {"record_id": at, "collective_seq_id": at + 1, "profiling_name": name}
            for at, name in enumerate(names)
        ]
        return {"version": "2.10", "entries": entries}

    save(tmp_path, {rank: dump(rank) for rank in range(4)})
    assert named(tmp_path) == ("attributed", {2})


@pytest.mark.parametrize("form", ["a list", "groups by number"])
def test_the_dumps_of_early_releases(tmp_path, form):
    def dump(rank):
        entries = [
            {"pg_id": 0, "seq_id": seq, "profiling_name": "nccl:all_reduce", "state": state}
            for seq, state in [(7, "completed"), (8, "scheduled")][: 1 if rank == 2 else 2]
        ]
        described = {"version": "1.3", "entries": entries, "pg_config": {0: [0, 1, 2, 3]}}
        return entries if form == "a list" else described

    save(tmp_path, {rank: dump(rank) for rank in range(4)})
    assert named(tmp_path) == ("attributed", {2})


def test_a_stream_that_never_started_what_its_peers_did(tmp_path):
    def dump(rank):
        entry = {"process_group": ("0", ""), "profiling_name": "nccl:all_reduce"}
        entries = [
            entry | {"collective_seq_id": 7, "state": "completed", "time_discovered_started_ns": 5},
            entry | {"collective_seq_id": 8, "state": "scheduled" if rank == 1 else "started"},
        ]
        return {"version": "2.10", "entries": entries, "pg_config": {"0": {"ranks": "[0, 1, 2]"}}}

    save(tmp_path, {rank: dump(rank) for rank in range(3)})
    assert named(tmp_path) == ("attributed", {1})
