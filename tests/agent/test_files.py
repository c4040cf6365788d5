"""The board, the spool and the log followers, on real files."""

import asyncio
import os
import signal
import socket
import subprocess
import sys

import pytest
import uvloop

from firstfault.agent.core.contract import Memory
from firstfault.agent.shell import spool as spool_module
from firstfault.agent.shell.follow import CHUNK_BYTES, START, FileFollower, KernelFollower
from firstfault.agent.shell.inotify import Notifier
from firstfault.agent.shell.spool import Spool, StateError
from firstfault.evidence.batch import Batch
from firstfault.rank.board import BoardFile
from tests.wire.waiting import until

WRITER = """
import itertools, pathlib, sys
from firstfault.rank.board import BoardFile
from firstfault.rank.progress import Progress
board = BoardFile(pathlib.Path(sys.argv[1]))
for n in itertools.count(1):
    board.write(Progress(0, n, n, "running", (), {f"c{i}": n for i in range(n % 40)}, 0.0))
"""


def test_a_board_is_whole_while_it_is_written_and_after_its_writer_is_killed(tmp_path):
    board = BoardFile(tmp_path / "board")
    assert board.read() is None
    writer = subprocess.Popen([sys.executable, "-c", WRITER, tmp_path / "board"])
    steps = set()
    try:
        while len(steps) < 200 and writer.poll() is None:
            if progress := board.read():
                assert list(progress.done.values()) == [progress.step] * (progress.step % 40)
                steps.add(progress.step)
    finally:
        writer.send_signal(signal.SIGKILL)
        writer.wait()
    assert BoardFile(tmp_path / "board").read().step >= max(steps)


def batch(first):
    return Batch("h0", 7, "bulk", first, 1, 0, {}, os.urandom(1000))


def test_the_spool_keeps_exactly_the_unacknowledged_and_stays_small(tmp_path, monkeypatch):
    monkeypatch.setattr(spool_module, "MAX_DEAD_BYTES", 10_000)
    spool, kept = Spool(tmp_path), []
    for first in range(1, 200):
        spool.add(added := batch(first))
        kept.append(added) if first % 50 == 0 else spool.remove(added)
    spool.close()
    with (tmp_path / "spool.log").open("ab") as file:
        file.write(b"torn")
    assert (tmp_path / "spool.log").stat().st_size < 20_000
    assert list(Spool(tmp_path).waiting.values()) == kept


def test_two_agents_cannot_share_a_folder(tmp_path):
    Spool(tmp_path)
    with pytest.raises(StateError, match="another agent"):
        Spool(tmp_path)


def test_a_torn_memory_is_no_memory_and_a_later_format_is_refused(tmp_path):
    spool = Spool(tmp_path)
    (tmp_path / "memory").write_bytes(b"")
    assert spool.memory() is None
    spool.remember(Memory(format=2), sync=False)
    with pytest.raises(StateError, match="format 2"):
        spool.memory()


class Heard(list):
    def __call__(self, lines, epoch):
        self.extend(line if epoch is None else (line, epoch) for line in lines)


def append(path, data):
    with path.open("ab") as file:
        file.write(data)


@pytest.mark.parametrize("inotify", [True, False])
def test_a_file_is_followed_from_its_end_through_rotation_and_truncation(
    tmp_path, monkeypatch, inotify
):
    if not inotify:
        monkeypatch.setattr(Notifier, "watch", lambda *_: None)

    async def scenario():
        path, heard = tmp_path / "kern.log", Heard()
        append(path, b"before the job\n")
        follower = FileFollower(path, heard, None)
        append(path, b"one\n")
        path.rename(tmp_path / "kern.log.1")
        path.touch()
        await until(lambda: heard)
        append(tmp_path / "kern.log.1", b"two, to the old file\n")
        append(path, b"three, to the new\n")
        await until(lambda: len(heard) == 3)
        path.write_bytes(b"four\n")
        await until(lambda: len(heard) == 4)
        follower.close()
        assert heard == ["one", "two, to the old file", "three, to the new", "four"]

    uvloop.run(scenario())


def test_a_successor_goes_on_from_the_cursor_with_the_epoch_and_the_unfinished_line(tmp_path):
    async def scenario():
        path, heard = tmp_path / "rank.log", Heard()
        append(path, b"\xef\xbb\xbfstart\r\nfirstfault: epoch 2\n 63%|\r\xff\nhalf")
        first = FileFollower(path, heard, START)
        first.drain()
        first.close()
        append(path, b" a line\n" + b"x" * (3 * CHUNK_BYTES))
        second = FileFollower(path, heard, first.cursor)
        second.drain(last=True)
        second.close()
        assert heard[:4] == ["start", (" 63%|", 2), ("\ufffd", 2), ("half a line", 2)]
        assert sum(len(piece) for piece, _ in heard[4:]) == 3 * CHUNK_BYTES

    uvloop.run(scenario())


def test_kernel_records_from_before_the_first_agent_or_its_cursor_are_ignored():
    def device(sequences):
        """Like /dev/kmsg, it gives one record a read."""
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        for number in sequences:
            ours.send(b"4,%d,99,-;record\n SUBSYSTEM=pci\n" % number)
        return ours, theirs.detach()

    async def scenario():
        heard = Heard()
        kernel, descriptor = device([0, 1])
        first = KernelFollower(descriptor, heard, None)
        kernel.send(b"4,2,99,-;record\n")
        await until(lambda: heard)
        first.close()
        kernel, descriptor = device([0, 1, 2, 3])
        second = KernelFollower(descriptor, heard, first.cursor)
        await until(lambda: len(heard) > 1)
        await asyncio.sleep(0)
        second.close()
        assert heard == ["4,2,99,-;record", "4,3,99,-;record"]

    uvloop.run(scenario())


def test_a_trimmed_log_frees_its_disk_and_loses_no_line(tmp_path):
    async def scenario():
        path, read, again = tmp_path / "log", [], []
        lines = [f"line {number} {'.' * 1000}" for number in range(8000)]
        path.write_text("\n".join(lines[:6000]) + "\n")
        follower = FileFollower(path, lambda found, _: read.extend(found), START)
        follower.drain()
        with path.open("a") as log:
            log.write("\n".join(lines[6000:]) + "\n")
        follower.keep_last(1 << 20)
        follower.drain()
        follower.close()
        assert read == lines
        assert path.stat().st_blocks * 512 < 5 << 20

        successor = FileFollower(path, lambda found, _: again.extend(found), START)
        successor.drain()
        successor.close()
        assert 3000 < len(again) < 4100 and again[1:] == lines[1 - len(again) :]

    uvloop.run(scenario())
