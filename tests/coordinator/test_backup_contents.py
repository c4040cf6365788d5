"""A backup that is called whole holds every event, whatever happens while it is copied."""

import shutil
import time
from functools import partial
from itertools import count
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from firstfault.cli import backup as command
from firstfault.cli.backup import _read_back
from firstfault.coordinator import backup
from firstfault.coordinator.api.errors import Rejected
from firstfault.coordinator.ledger_files import LEDGER_FILE
from firstfault.store.reader import EvidenceReader
from firstfault.store.segments import Segments, segment_numbers, segment_path
from tests.ledger.test_real_disks import FIXTURE
from tests.store.batches import batch

SENT = [batch(number) for number in range(1, 7)]
KEEP_S = 1000.0


@pytest.fixture
def data(tmp_path):
    (data := tmp_path / "data").mkdir()
    shutil.copy(FIXTURE / "coordinator" / LEDGER_FILE, data)
    return data


def filled(folder):
    """With a segment for each batch."""
    lane = Segments(folder, 1, 1 << 30, KEEP_S)
    for each in SENT:
        lane.append([each])
    lane.wholeness.repaired()
    return lane


def back_up(data, name="copy"):
    """Returns whether it is said to lack events, and those that it has."""
    copy = data.with_name(name)
    _, lacks_events = backup.write_backup(data, copy, partial(_read_back, at_least=0))
    return lacks_events, list(EvidenceReader(copy).batches())


def test_a_folder_that_is_a_link_to_another_disk_is_copied(data, tmp_path):
    filled(tmp_path / "large")
    (data / "bulk-0").symlink_to(tmp_path / "large")
    assert back_up(data) == (False, SENT)
    with pytest.raises(ValueError, match="inside the data directory"):
        backup.check_paths(data, tmp_path / "large" / "copy")
    (tmp_path / "large").rename(tmp_path / "unmounted")
    with pytest.raises(ValueError, match="which is not there"):
        back_up(data, "second")


@pytest.mark.parametrize("damage", ["flip", "cut", "remove"])
@pytest.mark.parametrize("which", [0, 3, -1])
def test_damage_that_no_search_has_met_is_found(data, which, damage):
    folder = filled(data / "bulk-0").folder
    path = segment_path(folder, segment_numbers(folder)[which])
    stored = path.read_bytes()
    path.write_bytes(stored[:-1] + (bytes([stored[-1] ^ 1]) if damage == "flip" else b""))
    if damage == "remove":
        path.unlink()
    lacks_events, held = back_up(data)
    assert lacks_events and len(held) == len(SENT) - 1


def at_each_file(monkeypatch, data, act):
    """Backs up again and again, and `act` comes before the first file, then the second, and so on."""
    opened = backup.open_private
    for turn in count():
        files = count()

        def open_private(*arguments, files=files, turn=turn):
            if next(files) == turn:
                act()
            return opened(*arguments)

        monkeypatch.setattr(backup, "open_private", open_private)
        yield partial(back_up, data, f"copy{turn}")
        if next(files) <= turn:
            return


def test_events_that_expire_or_arrive_meanwhile_leave_a_sound_copy(data, monkeypatch):
    lane, numbers = filled(data / "bulk-0"), count(100)

    def expire_two_and_add_two():
        for _ in range(2):
            lane.append([batch(next(numbers))])
            assert lane.expire(time.monotonic() + 2 * KEEP_S)

    for run in at_each_file(monkeypatch, data, expire_two_and_add_two):
        before = list(EvidenceReader(data).batches())
        lacks_events, held = run()
        unexpired = [each for each in EvidenceReader(data).batches() if each in before]
        assert not lacks_events and all(each in held for each in unexpired)


def test_a_write_that_is_under_way_is_no_damage(data):
    folder = filled(data / "bulk-0").folder
    with segment_path(folder, segment_numbers(folder)[-1]).open("ab") as file:
        file.write(b"half of a record")
    assert back_up(data) == (False, SENT)


def test_a_failure_at_any_file_leaves_no_backup(data, monkeypatch, tmp_path):
    filled(data / "bulk-0")

    def fail():
        raise OSError("the disk is full")

    results = []
    for run in at_each_file(monkeypatch, data, fail):
        try:
            results.append(run())
        except (OSError, Rejected):
            assert list(tmp_path.iterdir()) == [data]
    assert results == [(False, SENT)]


@pytest.mark.parametrize(("wait_s", "status"), [(600, 0), (0, 4)])
def test_it_waits_for_a_new_disk_to_note_its_repair(data, monkeypatch, wait_s, status):
    """A coordinator holds every event a moment before its folders say so."""
    wholeness, asked = filled(data / "bulk-0").wholeness, count()
    wholeness.spoil()

    def barrier():
        if next(asked) == 2:
            wholeness.repaired()
        return 0

    client = SimpleNamespace(barrier=barrier, stale=False)
    monkeypatch.setattr(command, "connect", lambda *_: client)
    monkeypatch.setattr(command, "RETRY_S", 0)
    path = data.with_name("firstfault.toml")
    path.write_text(f'[[coordinator]]\nname = "c0"\ndata = "{data}"\n')
    words = str(data.with_name("copy")), "-c", str(path), f"--wait={wait_s}"
    result = CliRunner().invoke(command.backup, words)
    assert result.exit_code == status, result.output
