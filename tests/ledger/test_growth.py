"""What grows without bound. journal/bugs/ledger/what-a-year-adds.md says why each stays."""

import errno
import mmap
from itertools import count

import pytest
import uvloop

from firstfault.agent.shell.follow import START, FileFollower
from firstfault.job.view import Checkpoint
from tests.ledger.cluster import settled
from tests.rank.test_folder import Lineage, kept

GROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing may be trimmed here")


@GROWS
def test_the_ledgers_disk_use_levels_off():
    """Its bundles do (see `test_thinning`), and the records themselves do not."""
    cluster, sizes = settled(1, volume=2), []
    for turn in range(2):
        assert all(cluster.commit("c0", b"%d %d" % (turn, number)) for number in range(50))
        sizes.append(len(cluster.volumes["c0"]))
    assert sizes[1] <= sizes[0] + 1


@pytest.mark.parametrize(("every_s", "most"), [(1000, 6), (100, 18)])
def test_checkpoints_are_pruned_while_no_coordinator_is_reached(tmp_path, every_s, most):
    writer = Lineage(tmp_path, 1, clock=count(0, every_s).__next__)
    for step in range(10, 410, 10):
        writer.save(step).prune(Checkpoint(0, 10), keep=1)
        assert len(kept(tmp_path)) <= most
    assert {"lineage-0/step-10", "lineage-0/step-400"} <= {*kept(tmp_path)}


@GROWS
def test_a_ranks_log_is_bounded_where_no_hole_can_be_punched(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EOPNOTSUPP, "Operation not supported")

    async def follow():
        follower = FileFollower(path, lambda *_: None, START)
        follower.drain()
        follower.keep_last(1 << 20)
        follower.close()

    monkeypatch.setattr(mmap, "mmap", refuse)
    (path := tmp_path / "log").write_text(f"{'.' * 1000}\n" * 8000)
    uvloop.run(follow())
    assert path.stat().st_blocks * 512 < 5 << 20
