"""What a still rank waits on, as the kernel shows it and as its agent reports it."""

import fcntl
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from functools import partial
from unittest.mock import Mock

import psutil
import pytest

from firstfault.agent.core.contract import NoInventory, Wait
from firstfault.agent.shell.inventory import HostInventory
from firstfault.agent.shell.stacks import stacks
from firstfault.agent.shell.waits import MIN_READINGS, WaitReader, _in_the_kernel
from firstfault.evidence.positions import NOT_YET_READ
from firstfault.wire.messages import Ask
from tests.agent.driver import Driver
from tests.operator.staged import until

LOADER = """
import torch
class Data(torch.utils.data.Dataset):
    def __len__(self): return 1
    def __getitem__(self, index): return open(FIFO).read()
next(iter(torch.utils.data.DataLoader(Data(), num_workers=1, multiprocessing_context="fork")))
"""
POOL = "import concurrent.futures as futures; (pool := futures.ThreadPoolExecutor())"


@contextmanager
def blocked_in(statement, tmp_path, wrapper=()):
    os.mkfifo(tmp_path / "fifo")
    script = f"import fcntl, os, queue, threading, time\nFIFO, LOCK = {str(tmp_path / 'fifo')!r}, {str(tmp_path / 'lock')!r}\nprint(flush=True)\n{statement}"
    command = [*wrapper, sys.executable, "-c", script]
    with open(tmp_path / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as rank:
            try:
                rank.stdout.readline()
                yield rank
            finally:
                os.killpg(rank.pid, signal.SIGKILL)


@pytest.mark.parametrize(
    ("statement", "on", "name"),
    [
        ("open(FIFO)", "file", "fifo"),
        ("os.chdir(os.path.dirname(FIFO)); open('fifo')", "file", "fifo"),
        ("os.open('fifo', 0, dir_fd=os.open(os.path.dirname(FIFO), 0))", "file", "fifo"),
        ("os.read(os.open(FIFO, os.O_RDWR), 1)", "file", "fifo"),
        ("fcntl.flock(os.open(LOCK, os.O_RDONLY), fcntl.LOCK_EX)", "file", "lock"),
        ("queue.Queue().get()", "thread", ""),
        (LOADER, "loader", "fifo"),
        (POOL + ".submit(open, FIFO).result()", "file", "fifo"),
        (POOL + ".submit(time.sleep, 600).result()", "thread", ""),
    ],
    ids=[
        "open",
        "relative",
        "in a folder",
        "read",
        "lock",
        "queue",
        "loader",
        "pool",
        "pool hangs",
    ],
)
def test_the_kernel_and_the_stack_show_what_a_process_waits_on(tmp_path, statement, on, name):
    def seen():
        wait = WaitReader(rank.pid).read()
        return (wait.on, wait.name) == (on, name and str(tmp_path / name))

    with blocked_in(statement, tmp_path) as rank:
        assert until(seen)


@pytest.mark.parametrize(
    "statement",
    [
        "import socket; socket.create_connection(('127.0.0.1', {})).recv(1)",
        "import socket; socket.create_connection(('127.0.0.1', {})).sendall(bytes(1 << 26))",
        "import http.client; c = http.client.HTTPConnection('127.0.0.1', {}, timeout=600); c.request('GET', '/'); c.getresponse()",
        "import http.client; http.client.HTTPSConnection('127.0.0.1', {}).connect()",
        "import socket;"
        + POOL
        + ".submit(lambda: socket.create_connection(('127.0.0.1', {})).recv(1)).result()",
    ],
    ids=["read", "write", "with a time-out", "tls", "in a pool"],
)
def test_a_wait_for_a_server_is_like_one_for_a_file(tmp_path, statement):
    def seen():
        wait = WaitReader(rank.pid).read()
        return (wait.on, wait.name) == ("file", f"a connection to 127.0.0.1, port {port}")

    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        with blocked_in(statement.format(port), tmp_path) as rank:
            assert until(seen)


def test_a_rank_is_seen_behind_its_shell(tmp_path):
    with blocked_in("open(FIFO)", tmp_path, ["sh", "-c", '"$@"; exit', "sh"]) as rank:
        assert until(lambda: WaitReader(rank.pid).read().name == str(tmp_path / "fifo"))


@pytest.mark.parametrize(
    "statement",
    ["time.sleep(600)", "while True: pass", "l = threading.Lock(); l.acquire(); l.acquire()"],
)
def test_what_could_be_a_hung_device_clears_nobody(tmp_path, statement):
    with blocked_in(statement, tmp_path) as rank:
        assert {WaitReader(rank.pid).read().on for _ in range(3)} == {"unknown"}


DEAD_CHILD = "import multiprocessing as m; q = m.Queue(); m.Process(target=int).start()\n"
LIVE_CHILD = DEAD_CHILD.replace("int", "time.sleep, args=(600,)")
THREAD = "(t := threading.Thread(target=time.sleep, args=(600,))).start(); t.join()"
RETRIES = "while True:\n  try: q.get(timeout=0.05)\n  except queue.Empty: pass"


@pytest.mark.parametrize(
    ("statement", "on", "manner"),
    [
        ("while True: pass", "unknown", "spins"),
        ("while not os.path.exists('/none'): time.sleep(0.05)", "unknown", "polls"),
        ("import asyncio; asyncio.run(asyncio.sleep(600))", "thread", "polls"),
        (THREAD, "thread", "joins"),
        ("time.sleep(600)", "unknown", ""),
        (DEAD_CHILD + "q.get()", "thread", ""),
        (DEAD_CHILD + RETRIES, "thread", ""),
        (LIVE_CHILD + "q.get()", "file", ""),
    ],
    ids=["spin", "poll", "loop", "join", "sleep", "dead child", "polls a dead child", "live child"],
)
def test_a_rank_that_spins_or_polls_is_told_from_one_that_sleeps(tmp_path, statement, on, manner):
    def seen():
        readings.append(wait := reader.read())
        return len(readings) > 2 * MIN_READINGS and (wait.on, wait.manner) == (on, manner)

    with blocked_in(statement, tmp_path) as rank:
        reader, readings = WaitReader(rank.pid), []
        assert until(seen)


def test_a_script_that_trains_in_a_thread_is_not_excused_for_joining_it():
    driver = Driver.training(inventory=(kernel := Sees()))
    kernel.seen = Wait("thread", manner="joins")
    driver.block(0, pending=())
    driver.block(1, pending=(), in_thread=True)
    driver.wait(3)
    assert [at.polls for at in driver.snapshots()[-1].positions] == [True, False]


def test_the_stack_of_a_stopped_process_is_read_for_each_stillness(tmp_path):
    script = "def load_batch():\n    print(flush=True)\n    time.sleep(600)\nload_batch()"
    with blocked_in(script, tmp_path) as rank:
        rank.stdout.readline()
        rank.send_signal(signal.SIGSTOP)
        inventory = HostInventory(lambda: {(0, 0): rank.pid})
        frames = until(lambda: inventory.wait(0, 0, 1.0).stack)
        assert [frame.split()[0] for frame in frames] == ["load_batch", "<module>"]
        rank.kill()
        assert inventory.wait(0, 0, time.monotonic()) == Wait()  # it has moved since


def test_a_new_agent_says_for_a_while_that_it_has_yet_to_read_an_older_wait(monkeypatch):
    monkeypatch.setattr("firstfault.agent.shell.background.Background.latest", lambda _: None)
    monkeypatch.setattr("firstfault.agent.shell.inventory.time", clock := Mock())
    clock.monotonic.side_effect = [60.0, 60.0, 62.0, 64.0, 66.0]
    inventory = HostInventory(lambda: {(0, 0): os.getpid()})
    assert [inventory.wait(0, 0, 0.0).name for _ in range(4)] == [NOT_YET_READ] * 3 + [""]


def test_a_path_is_looked_up_without_being_opened(tmp_path):
    os.mkfifo(tmp_path / "fifo")  # opening it would block
    inventory = HostInventory(dict)
    for name, is_found in (("fifo", True), ("new", True), ("unmounted/file", False)):
        assert until(partial(inventory.look_up, str(tmp_path / name), 0.0))[1] == is_found


def test_storage_that_stops_answering_is_reported_for_as_long_as_a_coordinator_asks():
    def results():
        return [(each.path, each.result) for each in driver.snapshots()[-1].lookups]

    driver = Driver.training(inventory=(kernel := Sees()))
    for answer, result in (
        (lambda _, now_s: (now_s, True), "answered"),
        (lambda *_: None, "stuck"),
    ):
        kernel.look_up = answer
        driver.do("on_message", "c0", Ask(look_up=("/data/x",)))
        driver.wait(5)
        assert results() == [("/data/x", result)]
    driver.wait(6)
    assert results() == []


class Sees(NoInventory):
    seen = Wait()

    def wait(self, rank, generation, moved_at_s):
        return self.seen


def blocked(driver):
    return [(at.blocked_on, at.blocked_name) for at in driver.snapshots()[-1].positions]


def test_a_wait_is_reported_once_it_is_seen_but_only_of_a_rank_in_no_operation():
    driver = Driver.training(inventory=(kernel := Sees()))
    driver.block(0, pending=())
    driver.block(1)
    driver.wait(3)
    assert blocked(driver) == [("unknown", "")] * 2
    kernel.seen = Wait("file", "/data/shard-7")
    driver.wait(1)
    assert blocked(driver) == [("file", "/data/shard-7"), ("unknown", "")]
    driver.moving = {0, 1}
    driver.wait(1)
    assert blocked(driver) == [("unknown", "")] * 2


@pytest.mark.parametrize("seen", [Wait("file", "/data/shard-7"), Wait(manner="polls")])
def test_a_wait_that_has_ended_is_still_told_of_until_the_rank_moves(seen):
    driver = Driver.training(inventory=(kernel := Sees()))
    kernel.seen = seen
    driver.block(0, pending=())
    driver.wait(55)
    kernel.seen = Wait()
    driver.wait(2)
    at = driver.snapshots()[-1].positions[0]
    assert (at.blocked_on, at.polls) == ("unknown", False)
    assert at.excused_s == pytest.approx(55, abs=1)


def test_a_ranks_own_word_comes_first_and_a_suspended_rank_waits_on_nothing():
    driver = Driver.training(inventory=(kernel := Sees()))
    kernel.seen = Wait("file", "/store")
    driver.block(0, pending=(), blocked_on="store", blocked_name="go")
    driver.block(1, pending=(), blocked_on="store", blocked_name="go", suspended=True)
    driver.wait(3)
    assert blocked(driver) == [("store", "go"), ("unknown", "")]


def test_a_rank_within_its_allowance_is_looked_at_for_when_a_coordinator_asks():
    driver = Driver.training(inventory=(kernel := Sees()))
    kernel.seen = Wait("file", "/data/shard-7")
    driver.block(0, pending=(), allowed_s=600.0)
    driver.wait(10)
    assert not driver.snapshots()
    driver.do("on_message", "c0", Ask(refresh=True))
    assert blocked(driver) == [("file", "/data/shard-7"), ("unknown", "")]


@pytest.mark.parametrize(
    ("statement", "file"),
    [
        ("threading.Event().wait()", "threading.py"),
        (
            "import subprocess; subprocess.run(['sleep', '600'], capture_output=True)",
            "selectors.py",
        ),
    ],
)
def test_a_wait_for_a_thread_or_a_child_is_no_dormancy(tmp_path, monkeypatch, statement, file):
    monkeypatch.setattr(WaitReader, "_unwoken_s", lambda *_: 45.0)
    with blocked_in(statement, tmp_path) as rank:
        assert until(
            lambda: (
                (wait := WaitReader(rank.pid).read()).unwoken_s == 0
                and file in "".join(wait.stack[:1])
            )
        )


def test_a_process_that_never_runs_is_seen_not_to(tmp_path):
    with blocked_in("time.sleep(600)", tmp_path) as rank:
        reader = WaitReader(rank.pid)
        assert until(lambda: reader.read().unwoken_s > 0.2)
        rank.send_signal(signal.SIGSTOP)  # which wakes it
        assert until(lambda: reader.read().unwoken_s < 0.2)


@pytest.mark.parametrize(
    ("unwoken_s", "is_declared", "is_dormant"),
    [(45, False, True), (45, True, False), (1, False, False)],
)
def test_a_rank_that_does_not_run_within_an_undeclared_allowance_is_reported(
    unwoken_s, is_declared, is_dormant
):
    inventory = NoInventory()
    inventory.wait = lambda *_: Wait(unwoken_s=unwoken_s)
    driver = Driver.training(inventory=inventory)
    driver.block(0, pending=(), allowed_s=600.0, is_declared=is_declared)
    driver.wait(49)
    assert not driver.snapshots()
    driver.wait(2)
    assert [shot.positions[0].dormant for shot in driver.snapshots()] == [True] * is_dormant


@pytest.mark.parametrize(
    ("is_served", "answers", "is_dormant"),
    [(False, False, True), (False, True, False), (True, False, False)],
)
def test_so_is_one_whose_storage_does_not_answer(is_served, answers, is_dormant):
    kernel, asked = Sees(), []
    kernel.seen = Wait("file", "/data/index", is_served=is_served)
    kernel.look_up = lambda path, now_s: asked.append(path) or ((now_s, True) if answers else None)
    driver = Driver.training(inventory=kernel)
    driver.block(0, pending=(), allowed_s=600.0)
    driver.wait(49)
    assert not any(shot.positions[0].dormant for shot in driver.snapshots())
    driver.wait(3)
    assert any(shot.positions[0].dormant for shot in driver.snapshots()) == is_dormant
    assert bool(asked) != is_served  # a long load adds nothing to the file system's work


def test_a_read_that_is_never_answered_is_not_served(tmp_path):
    with blocked_in("open(FIFO)", tmp_path) as rank:
        reader = WaitReader(rank.pid)
        assert until(lambda: WaitReader(rank.pid).read().is_served)  # as far as one look shows
        assert until(lambda: (wait := reader.read()).name and not wait.is_served)


@pytest.mark.parametrize("statement", ["open(FIFO)", "os.read(os.open(FIFO, os.O_RDWR), 1)"])
def test_a_wait_for_a_file_is_seen_without_leave_to_read_the_call(tmp_path, monkeypatch, statement):
    with blocked_in(statement, tmp_path) as rank:
        assert until(lambda: WaitReader(rank.pid).read().name == str(tmp_path / "fifo"))
        with open(f"/proc/{rank.pid}/wchan") as wchan:
            if wchan.read() in ("", "0"):
                pytest.skip("this kernel does not say where a process sleeps")
        monkeypatch.setattr("firstfault.agent.shell.waits._call", lambda _: [])
        assert until(lambda: WaitReader(rank.pid).read().on == "file")


MAY_WAIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may await the other")


@pytest.mark.parametrize(
    "seen",
    [Wait("device"), Wait(manner="spins"), pytest.param(Wait(manner="polls"), marks=MAY_WAIT)],
    ids=["device", "spins", "polls"],
)
def test_a_main_thread_that_hangs_beside_one_that_communicates_is_reported_within_a_minute(seen):
    driver = Driver.training(inventory=(kernel := Sees()))
    kernel.seen = seen
    driver.publish(0, main_moved_at_s=driver.now_s)
    driver.wait(60)
    assert any(shot.positions[0].dormant for shot in driver.snapshots())


@pytest.mark.parametrize(
    "statement",
    [
        "while time.monotonic() < {}: pass",
        "time.sleep({})",
        "(other := threading.Thread(target=time.sleep, args=[{}])).start(); other.join()",
        "import subprocess; subprocess.run(['sleep', '{}'])",
    ],
    ids=["spins", "sleeps", "waits for a thread", "waits for a child"],
)
def test_work_that_will_end_reads_just_like_a_hang(tmp_path, statement):
    """So neither is named within an allowance, or as a first stage with no twin."""
    waits = []
    for name, end in (("work", f"{time.monotonic() + 600:.0f}"), ("hang", "4e9")):
        (tmp_path / name).mkdir()
        with blocked_in(statement.format(end), tmp_path / name) as rank:
            waits.append(until(lambda: settled_reading(rank.pid, statement)))
    assert waits[0] == waits[1]


def settled_reading(pid, statement):
    """None until the process has come to the wait that the statement ends in."""
    wait = WaitReader(pid).read()
    frames = " ".join(wait.stack)
    if "subprocess" in statement:  # the child stands for a parent that only waits for it
        children = psutil.Process(pid).children()
        is_there = children and children[0].status() == psutil.STATUS_SLEEPING
        return (wait.on, wait.name, wait.manner) if is_there and not frames else None
    is_there = "join" in frames if "join" in statement else bool(frames)
    return wait if is_there else None


def test_a_poll_for_a_file_reads_just_like_a_poll_of_a_hung_device(tmp_path):
    waits = []
    for name, is_over in (("file", "os.path.exists('/none')"), ("device", "False")):
        (tmp_path / name).mkdir()
        with blocked_in(f"while not {is_over}: time.sleep(600)", tmp_path / name) as rank:
            assert until(lambda: psutil.Process(rank.pid).status() == psutil.STATUS_SLEEPING)
            waits.append(until(lambda: (wait := WaitReader(rank.pid).read()).stack and wait))
    assert waits[0] == waits[1]


def test_a_reading_from_before_the_agents_pause_is_not_used(monkeypatch):
    readings = iter([None, Wait("thread"), None])  # the first is of the counters
    monkeypatch.setattr(
        "firstfault.agent.shell.inventory.Background",
        lambda *_: Mock(**{"latest.return_value": next(readings)}),
    )
    monkeypatch.setattr("firstfault.agent.shell.inventory.time", clock := Mock())
    clock.monotonic.return_value = 0.0
    inventory, seen = HostInventory(lambda: {(0, 0): os.getpid()}), []
    for now_s in (6.0, 8.0, 53.0):
        clock.monotonic.return_value = now_s
        seen.append(inventory.wait(0, 0, 1.0))
    assert seen == [Wait("thread"), Wait("thread"), Wait(name=NOT_YET_READ)]


@pytest.mark.parametrize(("other", "on"), [("time.sleep, 600", "thread"), ("int", "file")])
def test_a_worker_that_waits_for_a_file_excuses_no_other_that_is_busy(tmp_path, other, on):
    def has_settled():
        threads = stacks(rank.pid)
        names = [frames[0].name.rpartition(".")[2] for frames in threads.values() if frames]
        is_there = sorted(names) == sorted(["wait", "run", "_worker" if on == "file" else "run"])
        return is_there and any(_in_the_kernel(tid).on == "file" for tid in threads)

    script = f"{POOL}.submit({other}); kept = pool; {POOL}.submit(open, FIFO).result()"
    with blocked_in(script, tmp_path) as rank:
        assert until(has_settled)
        assert until(lambda: WaitReader(rank.pid).read().on == on)
