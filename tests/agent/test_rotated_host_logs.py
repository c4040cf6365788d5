"""A log that is rotated while nobody reads it is read whole, or the loss is told."""

import asyncio
import gzip
import os
import shutil
import subprocess
from itertools import count

import pytest
import uvloop

from firstfault.agent.shell.follow import START, FileFollower, backlog


class Log:
    """Each write is a second after the last."""

    def __init__(self, folder):
        self.path, self.lines, self._clock = folder / "kern.log", [], count(1_000_000)
        self.write(0)

    def write(self, lines):
        new = [f"line {len(self.lines) + n}" for n in range(lines)]
        self.lines += new
        with self.path.open("a") as file:
            file.writelines(f"{line}\n" for line in new)
        self.date(self.path)

    def old(self, number):
        return self.path.with_name(f"kern.log.{number}")

    def rotate(self, how):
        for number in (3, 2, 1):
            if self.old(number).exists():
                self.old(number).rename(self.old(number + 1))
        if how == "rename":
            self.path.rename(self.old(1))
        else:
            self.date(shutil.copy(self.path, self.old(1)))
        self.path.write_text("")
        self.date(self.path)

    def date(self, path):
        os.utime(path, (at := next(self._clock), at))


def read_around(log, change, restarts=True, start=START):
    """The lines that are read before and after the change, and how many losses are told."""
    heard, losses = [], []

    def follower(cursor):
        return FileFollower(
            log.path, lambda lines, _: heard.extend(lines), cursor, on_loss=lambda: losses.append(1)
        )

    async def scenario():
        (reader := follower(start)).drain()
        change()
        if restarts:
            reader.close()
            reader = follower(reader.cursor)
        reader.drain()
        reader.close()
        await asyncio.sleep(0)

    uvloop.run(scenario())
    return heard, len(losses)


@pytest.mark.parametrize("restarts", [True, False])
@pytest.mark.parametrize("before", [0, 10])
@pytest.mark.parametrize("times", [1, 3])
@pytest.mark.parametrize("last", [0, 3, 30])
@pytest.mark.parametrize("how", ["rename", "copytruncate"])
def test_each_line_is_read_once(tmp_path, how, last, times, before, restarts):
    log = Log(tmp_path)
    log.write(5)
    log.rotate(how)  # before anybody followed it
    log.write(before)

    def change():
        for left in reversed(range(times)):
            log.write(2)
            log.rotate(how)
            log.write(20 if left else last)

    assert read_around(log, change, restarts) == (log.lines[5:], 0)


@pytest.mark.parametrize("restarts", [True, False])
def test_a_file_that_is_written_anew_is_read_though_it_is_no_shorter(tmp_path, restarts):
    (log := Log(tmp_path)).write(1)
    heard, _ = read_around(log, lambda: log.path.write_text("a longer line\n"), restarts)
    assert heard == ["line 0", "a longer line"]


@pytest.mark.parametrize("restarts", [True, False])
@pytest.mark.parametrize("name", ["4", "20270109"])
@pytest.mark.parametrize("before", [0, 3])
def test_an_old_file_that_is_unpacked_or_copied_is_not_read_as_new(
    tmp_path, before, name, restarts
):
    (log := Log(tmp_path)).rotate("rename")
    log.write(before)

    def change():
        log.old(name).write_text("of last month\n")
        log.rotate("rename")
        log.write(1)

    assert read_around(log, change, restarts) == (log.lines, 0)


@pytest.mark.parametrize("before", [0, 3])
def test_a_file_that_was_moved_elsewhere_is_told_of(tmp_path, before):
    (log := Log(tmp_path)).write(before)

    def change():
        log.write(1)
        log.path.rename(tmp_path / "elsewhere")
        log.write(1)

    assert read_around(log, change)[1] == 1


@pytest.mark.parametrize(
    ("suffix", "packer"),
    [("gz", "gzip"), ("xz", "xz"), ("bz2", "bzip2"), ("zst", "zstd"), ("lz4", "lz4")],
)
@pytest.mark.parametrize(("gone", "is_cut"), [(1, False), (2, False), (1, True), (2, True)])
def test_a_file_that_was_compressed_unread_is_read_or_told_of(
    tmp_path, gone, is_cut, suffix, packer
):
    if not shutil.which(packer):
        pytest.skip(f"needs {packer}")
    (log := Log(tmp_path)).write(1)

    def change():
        for _ in range(2):
            log.write(1)
            log.rotate("rename")
        log.write(1)
        whole = subprocess.check_output([packer, "-c", log.old(gone)])
        (packed := log.old(f"{gone}.{suffix}")).write_bytes(whole[:-9] if is_cut else whole)
        shutil.copystat(log.old(gone), packed)
        log.old(gone).unlink()

    heard, losses = read_around(log, change)
    lost = [f"line {3 - gone}"] * is_cut
    assert (heard, losses) == ([line for line in log.lines if line not in lost], len(lost))


def test_a_file_that_was_rotated_into_another_folder_is_read(tmp_path):
    (log := Log(tmp_path)).write(1)

    def change():
        log.write(1)
        (tmp_path / "old").mkdir()
        log.path.rename(tmp_path / "old/kern.log.1")
        log.write(1)

    assert read_around(log, change)[0] == log.lines


def test_another_hosts_rotated_log_in_a_subfolder_is_not_read(tmp_path):
    (log := Log(tmp_path)).write(1)

    def change():
        log.path.unlink()
        (tmp_path / "h7").mkdir()
        (tmp_path / "h7/kern.log.1").write_text("of another host\n")
        log.write(1)

    assert read_around(log, change) == (log.lines, 1)


@pytest.mark.parametrize("suffix", ["0", "-2", "2-20270109", "-2-20270109"])
@pytest.mark.parametrize("start", [START, None], ids=["rotated", "empty at first"])
def test_a_log_whose_name_only_begins_alike_is_not_read(tmp_path, suffix, start):
    """As gpu10's is to gpu1's."""
    log, other = Log(tmp_path), tmp_path / f"kern.log{suffix}"
    other.write_text("of another host\n")
    log.write(bool(start))

    def change():
        if start:
            log.rotate("rename")
        with other.open("a") as file:
            file.write("its Xid\n")
        log.write(1)

    assert read_around(log, change, restarts=False, start=start) == (log.lines, 0)


@pytest.mark.parametrize("unread", [0, 1])
def test_a_file_that_was_rotated_out_of_the_logs_folder_is_told_of_as_a_gap(tmp_path, unread):
    """Nothing shows whether it had a line that was not read."""
    (tmp_path / "log").mkdir()
    (log := Log(tmp_path / "log")).write(1)

    def change():
        log.write(unread)
        log.path.rename(tmp_path / "kern.log.1")
        log.write(1)

    assert read_around(log, change) == ([log.lines[0], log.lines[-1]], 1)


def test_an_archived_file_hides_no_later_one(tmp_path):
    (log := Log(tmp_path)).write(1)

    def change():
        for _ in range(2):
            log.write(1)
            log.rotate("rename")
        (tmp_path / "old").mkdir()
        log.old(2).rename(tmp_path / "old/kern.log.2")

    assert read_around(log, change) == (log.lines, 0)


@pytest.mark.parametrize("restarts", [True, False])
@pytest.mark.parametrize("is_packed", [True, False])
def test_a_first_reader_of_an_empty_log_skips_what_the_rotated_one_held(
    tmp_path, is_packed, restarts
):
    """Its writer added a line to the rotated file before it moved over."""
    (log := Log(tmp_path)).write(3)
    log.path.rename(old := log.old("1.gz" if is_packed else 1))
    log.write(0)
    if is_packed:
        old.write_bytes(gzip.compress(old.read_bytes()))
    log.date(old)
    assert read_around(log, lambda: log.write(1), restarts, start=None) == (["line 3"], 0)


def test_only_the_end_of_a_long_backlog_is_sifted_and_the_rest_is_told_of(tmp_path):
    async def scenario():
        (log := Log(tmp_path)).write(100_001)
        news = backlog(log.path, START, bool, lambda: losses.append(1)).undated
        await asyncio.sleep(0)
        assert (len(news), news[-1], losses) == (100_000, log.lines[-1], [1])

    losses = []
    uvloop.run(scenario())
