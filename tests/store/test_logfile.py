import errno
import struct
import zlib

import pytest

from firstfault.store.disk import Disk
from firstfault.store.logfile import HEADER_BYTES, LogFile, WrongFormat, read_records, scan

RECORDS = [b"first", b"", b"third record", b"\0" * 20, b"last"]


@pytest.fixture
def path(tmp_path):
    file = LogFile(tmp_path / "new" / "a.log", "test")
    file.append(RECORDS[:2])
    file.append(RECORDS[2:])
    file.close()
    return file.path


def reopen_and_append(path):
    file = LogFile(path, "test")
    file.append([b"more"])
    file.close()
    assert read_records(path, "test") == [*file.recovered, b"more"]
    return file


def test_a_file_cut_at_any_byte_keeps_its_whole_records_and_takes_more(path):
    whole, ends = path.read_bytes(), [record.end for record in scan(path, "test").records]
    for size in range(len(whole) + 1):
        path.write_bytes(whole[:size])
        file = reopen_and_append(path)
        assert file.recovered == RECORDS[: sum(end <= size for end in ends)]
        assert file.damage == ("none" if size in (0, HEADER_BYTES, *ends) else "torn")


def test_a_flipped_bit_costs_at_most_the_record_that_it_is_in(path):
    whole, found = path.read_bytes(), scan(path, "test").records
    for at in range(len(whole)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 0x10]) + whole[at + 1 :])
        file = reopen_and_append(path)
        assert file.recovered == [each.body for each in found if not each.start <= at < each.end]
        assert file.damage == ("torn" if at >= found[-1].start else "corrupt")


def test_zeroed_blocks_are_never_read_as_records(path):
    path.write_bytes(path.read_bytes() + bytes(4096))
    assert reopen_and_append(path).recovered == RECORDS
    path.write_bytes(bytes(4096))
    file = reopen_and_append(path)
    assert (file.recovered, file.damage) == ([], "corrupt")
    assert path.with_suffix(".damaged").read_bytes() == bytes(4096)


def test_a_record_that_holds_another_log_is_not_mistaken_for_its_records(path, tmp_path):
    outer = LogFile(tmp_path / "outer.log", "test")
    outer.append([b"padding" + path.read_bytes(), b"after"])
    outer.path.write_bytes(outer.path.read_bytes().replace(b"padding", b"damaged"))
    assert read_records(outer.path, "test") == [b"after"]


def test_another_kind_or_a_later_format_is_refused_and_left_alone(path):
    with pytest.raises(WrongFormat, match="not a ledger file"):
        LogFile(path, "ledger")
    data = path.read_bytes()
    header = data[:8] + struct.pack(">H", 2) + data[10 : HEADER_BYTES - 4]
    path.write_bytes(later := header + struct.pack(">I", zlib.crc32(header)) + data[HEADER_BYTES:])
    with pytest.raises(WrongFormat, match="format 2"):
        LogFile(path, "test")
    assert path.read_bytes() == later


class Failing(Disk):
    """Like Linux, it forgets the unsynced bytes when a sync fails."""

    def __init__(self):
        self.fails, self.dirty, self.durable = "", [], bytearray()

    def write(self, fd, path, data, offset):
        super().write(fd, path, data[: len(data) // 2] if self.fails == "write" else data, offset)
        if self.fails == "write":
            raise OSError(errno.ENOSPC, "No space left on device")
        self.dirty.append((offset, data))

    def sync(self, fd, path):
        dirty, self.dirty = self.dirty, []
        if self.fails == "sync":
            raise OSError(errno.EIO, "Input/output error")
        for offset, data in dirty:
            self.durable[offset : offset + len(data)] = data


@pytest.mark.parametrize("call", ["write", "sync"])
def test_a_failed_append_stores_nothing_and_a_retry_is_durable(tmp_path, call):
    disk = Failing()
    file = LogFile(tmp_path / "a.log", "test", disk)
    for record in (b"one", b"two"):
        disk.fails = call
        with pytest.raises(OSError):
            file.append([b"lost" * 50, b"too"])
        disk.fails = ""
        file.append([record])
    assert file.path.read_bytes() == disk.durable
    assert scan(file.path, "test").damage == "none"
    assert read_records(file.path, "test") == [b"one", b"two"]


def test_records_that_cannot_be_made_durable_are_not_recovered(path):
    disk = Failing()
    disk.fails = "sync"
    with pytest.raises(OSError):
        LogFile(path, "test", disk)
