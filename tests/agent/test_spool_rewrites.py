"""A spool that is behind, after a full disk, neither loses lines nor overwrites another's."""

import errno

import pytest

from firstfault.agent.core.contract import Memory
from firstfault.agent.shell import spool as spool_module
from firstfault.agent.shell.follow import Cursor
from firstfault.agent.shell.spool import Bookmarks, Spool, StateError
from firstfault.store.logfile import LogFile
from tests.store.batches import batch

MARKS = Bookmarks("boot", 1.0, {"kern.log": Cursor(7, 99)})


@pytest.fixture
def behind(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    spool = Spool(tmp_path)
    with monkeypatch.context() as full:
        full.setattr(LogFile, "append", refuse)
        full.setattr(spool_module, "write_file", refuse)
        spool.add(batch(1))
        spool.remember(Memory(slot=5), sync=False)
    return spool


def empty(folder):
    for path in folder.iterdir():
        path.unlink()


def test_no_successor_starts_while_it_is_paused(tmp_path, behind):
    with pytest.raises(StateError, match="another agent"):
        Spool(tmp_path)


def test_it_overwrites_nothing_of_an_agent_that_took_the_emptied_folder(tmp_path, behind):
    empty(tmp_path)
    successor = Spool(tmp_path)
    successor.add(batch(2))
    successor.remember(Memory(slot=9), sync=True)
    behind.catch_up()
    behind.close()
    successor.close()
    found = Spool(tmp_path)
    assert (list(found.waiting.values()), found.memory().slot) == ([batch(2)], 9)


@pytest.mark.parametrize("rewrites", ["memory", "log"])
@pytest.mark.parametrize("removed", ["*", "lock"])
def test_nor_if_it_was_paused_just_after_it_had_checked_its_lock(
    tmp_path, behind, rewrites, removed
):
    if rewrites == "log":
        behind.remember(Memory(slot=5), sync=False)
    successors = []

    def check_and_pause():
        del behind._keep_lock
        behind._keep_lock()
        for path in tmp_path.glob(removed):
            path.unlink()
        successors.append(Spool(tmp_path))
        successors[0].add(batch(2))
        successors[0].remember(Memory(slot=9), sync=True)

    behind._keep_lock = check_and_pause
    behind.catch_up()
    for each in (behind, *successors):
        each.close()
    found = Spool(tmp_path)
    assert (list(found.waiting.values()), found.memory()) == ([batch(2)], Memory(slot=9))


def test_it_takes_an_emptied_folder_back_if_nobody_else_has(tmp_path, behind):
    empty(tmp_path)
    behind.catch_up()
    with pytest.raises(StateError, match="another agent"):
        Spool(tmp_path)
    behind.close()
    found = Spool(tmp_path)
    assert (list(found.waiting.values()), found.memory().slot) == ([batch(1)], 5)


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_no_cursor_passes_lines_that_are_only_in_memory(tmp_path, behind, is_acknowledged):
    if is_acknowledged:
        behind.remove(batch(1))
    behind.add(MARKS)  # which is small enough to fit
    behind.close()
    assert Spool(tmp_path).bookmarks == (MARKS if is_acknowledged else None)
