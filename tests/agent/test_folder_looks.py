"""An agent that is asked finds a checkpoint that none of its own ranks has written."""

import asyncio

import pytest

from firstfault.agent.core.contract import LookInFolder
from firstfault.agent.shell.checkpoints import FolderLooks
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
