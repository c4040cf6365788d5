"""A script may have other threads and other worlds, and may launch jobs of its own."""

import pytest

from tests.run.conftest import PRELUDE, needs_torch, script

pytestmark = [needs_torch, pytest.mark.job]

# Rank 1 comes to the other thread's operation only once rank 0 has seen what it expects.
BESIDE = """
import threading
from concurrent.futures import ThreadPoolExecutor
import torch.distributed.checkpoint as dcp

dist.init_process_group("gloo")
saving, seen = dist.new_group(), __file__ + ".seen"
dist.barrier()
dist.barrier()

def until(find):
    while not find():
        time.sleep(0.02)

def waits():
    return [op.channel[:3] for op in published().pending]

def be_late():
    until(lambda: RANK == 0 or os.path.exists(seen))

class Storage(dcp.FileSystemWriter):
    def prepare_local_plan(self, plan):
        be_late()
        return super().prepare_local_plan(plan)

def tell_when(expected):
    threading.Thread(target=lambda: (until(lambda: waits() == expected), open(seen, "w"))).start()

before = published().enqueued
if "OWN" in globals():
    saved = ThreadPoolExecutor().submit(lambda: (be_late(), dist.barrier(group=saving)))
else:
    storage = Storage(__file__ + ".saved")
    saved = dcp.async_save({"a": torch.ones(1)}, storage_writer=storage, process_group=saving)
if RANK == 0:
    until(lambda: published().enqueued > before)
"""
THEN = {
    "works": """
if RANK == 0:
    time.sleep(0.3)
    found = waits()
    open(seen, "w")
    assert found == []
""",
    "communicates": """
tell_when(["pg0", "pg1"]) if RANK == 0 else until(lambda: os.path.exists(seen))
dist.all_reduce(torch.ones(1))
""",
    "waits for it": """
if RANK == 0:
    tell_when(["pg1"])
""",
}


@pytest.mark.parametrize("script_then", THEN)
def test_a_saving_threads_wait_is_the_ranks_only_if_the_script_waits_for_it(
    run, tmp_path, script_then
):
    text = PRELUDE + BESIDE + THEN[script_then] + "saved.result()\ndist.barrier()"
    assert run("--nproc-per-node=2", script(tmp_path, text)).wait() == 0


def test_any_other_threads_wait_is_the_ranks_however_the_script_waits_for_it(run, tmp_path):
    text = PRELUDE + "OWN = True" + BESIDE + THEN["works"].replace("[]", '["pg1"]')
    assert run("--nproc-per-node=2", script(tmp_path, text + "saved.result()")).wait() == 0


def test_it_is_marked_as_a_threads(run, tmp_path):
    then = THEN["works"].replace("waits()", "published().in_thread").replace("[]", "True")
    text = PRELUDE + "OWN = True" + BESIDE + then + "saved.result()"
    assert run("--nproc-per-node=2", script(tmp_path, text)).wait() == 0


# Rank 0's own thread waits in a save that rank 1 has yet to enter, and rank 1 goes on to a sum.
CROSSED = """
import queue, threading
dist.init_process_group("gloo")
saving, saved = dist.new_group(), queue.SimpleQueue()
dist.barrier()
dist.all_reduce(torch.ones(1))

def save():
    time.sleep(600 * RANK)
    saved.put(dist.barrier(group=saving))

if RANK == 0 or CULPRIT == 0:
    threading.Thread(target=save, daemon=True).start()
if RANK == 0:
    (queue.SimpleQueue() if CULPRIT == 0 else saved).get()
dist.all_reduce(torch.ones(1))
"""


@pytest.mark.parametrize("culprit", [0, 1])
def test_a_hang_beside_a_saving_thread_or_a_wait_for_it_gives_only_leads(run, tmp_path, culprit):
    """Rank 0 hangs while rank 1's save is only slow, or rightly waits for one that rank 1 skips."""
    text = f"{PRELUDE}CULPRIT = {culprit}{CROSSED}"
    job = run("--local-hosts=2", "--collective-timeout=10", script(tmp_path, text))
    assert job.wait() == 1
    (verdict,) = job.told("Verdict")
    assert "unattributed: ranks 0, 1 on node0, node1 wait on each other, and rank 0" in verdict


def test_a_script_that_trains_in_a_thread_is_seen_to_wait(run, tmp_path):
    text = """
import threading
dist.init_process_group("gloo")
dist.barrier()
seen = __file__ + ".seen"

def train():
    for _ in range(5):
        dist.all_reduce(torch.ones(1))
    while RANK == 1 and not os.path.exists(seen):
        time.sleep(0.02)
    dist.broadcast(torch.ones(1), 1)

threading.Thread(target=train).start()
while RANK == 0 and [op.name for op in published().pending] != ["broadcast"]:
    time.sleep(0.02)
if RANK == 0:
    open(seen, "w")
"""
    assert run("--nproc-per-node=2", script(tmp_path, PRELUDE + text)).wait() == 0


def test_a_rank_can_launch_a_job_with_torchrun(run, tmp_path):
    text = """
        import subprocess, sys, torch.distributed as dist
        dist.init_process_group("gloo")
        if not sys.argv[1:]:
            torchrun = sys.executable, "-m", "torch.distributed.run", "--standalone"
            subprocess.run([*torchrun, __file__, "inner"], check=True)
        dist.barrier()
        """
    assert run(script(tmp_path, text)).wait() == 0


def test_a_world_of_some_ranks_is_told_in_the_jobs_numbers(run, tmp_path):
    text = """
from firstfault.job import channels
dist.init_process_group("gloo", f"file://{__file__}.{RANK % 2}", rank=RANK // 2, world_size=2)
dist.barrier()
assert [list(channels.members(each)) for each in published().done] == [[RANK % 2, RANK % 2 + 2]]
"""
    assert run("--nproc-per-node=4", script(tmp_path, PRELUDE + text)).wait() == 0


def test_a_world_of_more_processes_than_ranks_is_not_watched(run, tmp_path):
    """Each rank starts two workers, and only one of them could be seen."""
    text = """
def work(local):
    dist.init_process_group("gloo", rank=2 * RANK + local, world_size=4)
    dist.barrier()
    dist.all_reduce(torch.ones(1))
    at = published()
    assert not at.pending and not any("pg" in each or "private" in each for each in at.done)
    assert at.allowed_s > 86_400
    dist.destroy_process_group()  # or Gloo's thread may abort the process as Python ends

if __name__ == "__main__":
    torch.multiprocessing.spawn(work, nprocs=2)
"""
    assert run("--local-hosts=2", script(tmp_path, PRELUDE + text)).wait() == 0


def test_a_group_of_unknown_members_waits_on_any_rank(run, tmp_path):
    text = """
from firstfault.job import channels
dist.init_process_group("gloo")
store = dist.PrefixStore("own", dist.distributed_c10d._get_default_store())
own = dist.ProcessGroup(store, RANK, 2)
kind = dist.ProcessGroup.BackendType.GLOO
own._register_backend(torch.device("cpu"), kind, dist.ProcessGroupGloo(store, RANK, 2))
own.allreduce([torch.ones(1)]).wait()
(channel,) = (each for each in published().done if "private" in each)
assert list(channels.members(channel)) == [0, 1]
dist.barrier()
"""
    assert run("--nproc-per-node=2", script(tmp_path, PRELUDE + text)).wait() == 0


def test_a_receive_from_anyone_counts_for_its_pair(run, tmp_path):
    text = """
dist.init_process_group("gloo")
data = torch.ones(1)
for source in (None, 1, None):
    dist.send(data, 0) if RANK else dist.recv(data, source)
assert published().done["pg0@1>0"] == 3
dist.barrier()
"""
    assert run("--nproc-per-node=2", script(tmp_path, PRELUDE + text)).wait() == 0


def test_the_wait_for_a_first_group_is_seen_and_ends_no_start_up(run, tmp_path):
    text = """
import threading
seen = __file__ + ".seen"
dist.init_process_group("gloo")

def tell():
    deadline_s = time.monotonic() + 20
    while not (names := [op.name for op in published().pending]) and time.monotonic() < deadline_s:
        time.sleep(0.02)
    open(seen, "w").write(" ".join(names))

if RANK == 0:
    threading.Thread(target=tell).start()
while RANK == 1 and not os.path.exists(seen):
    time.sleep(0.02)
dist.new_group()
assert published().state == "loading" and published().allowed_s > 0
dist.barrier()
"""
    path = script(tmp_path, PRELUDE + text)
    assert run("--nproc-per-node=2", path).wait() == 0
    assert path.with_suffix(".py.seen").read_text() == "new_group"


def test_a_group_that_is_refused_at_once_is_no_wait_given_up(run, tmp_path):
    text = """
dist.init_process_group("gloo")
for state in ("loading", "running"):
    try:
        dist.new_group(backend="mpi")
    except RuntimeError:
        at = published()
        assert (at.state, at.pending, at.allowed_s > 0) == (state, (), state == "loading")
    else:
        raise AssertionError("this build has MPI")
    dist.barrier()
"""
    assert run("--nproc-per-node=2", script(tmp_path, PRELUDE + text)).wait() == 0


def test_our_own_timer_ends_the_wait_for_a_second_world(run, tmp_path):
    text = """
dist.init_process_group("gloo")
dist.barrier()
dist.destroy_process_group()
time.sleep(600 * (RANK == 1))
dist.init_process_group("gloo", f"file://{__file__}.store", rank=RANK, world_size=3)
"""
    job = run("--local-hosts=3", "--collective-timeout=5", script(tmp_path, PRELUDE + text))
    assert job.wait() == 1
    assert [line.split()[2:4] for line in job.told("Verdict")] == [["attributed", "node1:"]]


def test_the_wait_for_a_second_world_is_seen(run, tmp_path):
    text = """
import threading
seen = __file__ + ".seen"
dist.init_process_group("gloo")
dist.barrier()
dist.destroy_process_group()

def tell():
    for _ in range(10):
        time.sleep(0.02)
        while [op.name for op in published().pending] != ["init_process_group"]:
            time.sleep(0.02)
    open(seen, "w")

if RANK == 0:
    threading.Thread(target=tell).start()
while RANK == 1 and not os.path.exists(seen):
    time.sleep(0.02)
dist.init_process_group("gloo", f"file://{__file__}.store", rank=RANK, world_size=2)
dist.barrier()
"""
    assert run("--nproc-per-node=2", script(tmp_path, PRELUDE + text)).wait() == 0


def test_a_wait_for_a_stores_key_is_published_and_is_no_move(run, tmp_path):
    text = """
import threading
dist.init_process_group("gloo")
store = dist.TCPStore("127.0.0.1", 0, is_master=True)
other = dist.TCPStore("127.0.0.1", store.port)
moved_at_s = published().moved_at_s

def answer():
    while (published().blocked_on, published().blocked_name) != ("store", "go"):
        time.sleep(0.02)
    other.set("go", "1")

threading.Thread(target=answer, daemon=True).start()
assert store.get("go") == b"1"
assert (published().blocked_on, published().moved_at_s) == ("unknown", moved_at_s)
"""
    assert run(script(tmp_path, PRELUDE + text)).wait() == 0
