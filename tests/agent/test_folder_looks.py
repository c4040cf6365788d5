"""An agent that is asked finds a checkpoint that none of its own ranks has written."""

import asyncio
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from firstfault.agent.core.contract import LookInFolder
from firstfault.agent.shell.checkpoints import FolderLooks
from firstfault.agent.shell.users import User
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Shape
from firstfault.wire.messages import Ask
from tests.agent.driver import Driver, orders


async def found_by(look):
    found = asyncio.Queue()
    FolderLooks(lambda *each: found.put_nowait(each)).begin(look)
    return await found.get()


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_spare_tells_of_the_latest_complete_one_of_its_lineage(tmp_path, has_restarted):
    for step, shard in ((10, 0), (10, 1), (20, 0)):
        folder = Folder(Disk(tmp_path), Shape(2, 1), shard)
        folder.save(View(), 0, 0, step, lambda file: file.write(b"state"), "h0")
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders())
    effects = driver.do("on_message", "c0", Ask(look_in=bytes(tmp_path)))
    (look,) = (each for each in effects if isinstance(each, LookInFolder))
    if has_restarted:
        driver.do("on_message", "c0", orders(2, View(number=1, epoch=1, lineage=1)))
    driver.do("on_checkpoint", *asyncio.run(found_by(look)))
    driver.wait(1)
    assert driver.beat.checkpoint == (None if has_restarted else Checkpoint(0, 10))
    assert (driver.beat.looked_s is None) == has_restarted


def test_a_look_that_finds_nothing_is_told_of_too_for_a_moment(tmp_path):
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders())
    effects = driver.do("on_message", "c0", Ask(look_in=bytes(tmp_path)))
    (look,) = (each for each in effects if isinstance(each, LookInFolder))
    driver.do("on_checkpoint", *asyncio.run(found_by(look))[:3], 30.0)
    driver.wait(1)
    assert driver.beat.checkpoint is None and 30 <= driver.beat.looked_s <= 31
    driver.wait(3)
    assert driver.beat.looked_s is None


def answers(root, view, user=None):
    """What one look has found, once its thread has ended."""

    async def look():
        looks = FolderLooks(lambda _, checkpoint, *__: found.append(checkpoint), user)
        looks.begin(LookInFolder(bytes(root), Job(hosts=("h0",)), view))
        await asyncio.to_thread(looks._thread.join)

    found = []
    asyncio.run(look())
    return found


def save(root, *steps):
    for step in steps:
        Folder(Disk(root), Shape(1, 1), 0).save(View(), 0, 0, step, lambda file: file.write(b"x"))


@pytest.mark.parametrize("trouble", ["a bare mount point", "an error", "a damaged claim"])
def test_a_host_that_cannot_tell_gives_no_answer(tmp_path, monkeypatch, trouble):
    def fail(*_):
        raise OSError("Input/output error")

    save(tmp_path, 10)
    assert answers(tmp_path, View(under_way=True)) == [Checkpoint(0, 10)]
    if trouble == "an error":
        monkeypatch.setattr(Disk, "names", fail)
    elif trouble == "a damaged claim":
        (tmp_path / "lineage-0/claim").write_bytes(b"damaged")
    else:
        shutil.rmtree(tmp_path / "lineage-0")
    assert answers(tmp_path, View(under_way=True)) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can take on another user")
def test_a_look_has_all_the_users_groups_and_the_agent_keeps_its_own():
    before = os.getgroups()
    with tempfile.TemporaryDirectory(dir="/tmp") as project:
        save(root := Path(project, "run"), 10)
        for path in (root, *root.rglob("*")):
            os.chown(path, 4001, 4001)
        os.chown(project, 0, 4002)
        os.chmod(project, 0o770)
        user = User("trainer", 4001, 4001, (4001, 4002), "/", 0o022)
        assert answers(root, View(), user) == [Checkpoint(0, 10)]
        assert answers(root, View(), user._replace(groups=(4001,))) == []
    assert os.getgroups() == before


def test_a_look_marks_a_rollback_for_later_runs(tmp_path):
    save(tmp_path, 10, 20)
    assert answers(tmp_path, View(lineage=1, restore=Checkpoint(0, 10), rollback=1)) == [None]
    assert Folder(Disk(tmp_path), Shape(1, 1), 0).origin(View(ledger=2)) == Checkpoint(0, 10)
