"""Tied replicas, seen as one."""

import pytest

from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.job.worlds import Worlds


@pytest.mark.parametrize("layout", ["replica_major", "stage_major"])
def test_a_world_has_its_replicas_ranks_in_the_order_of_a_device_mesh(layout):
    job = Job(hosts=(), tp=2, pp=3, dp=12, ep=2, shard=3, ranks_per_host=4, layout=layout)
    worlds = Worlds(job)
    plain, folded = worlds.plain, worlds.topology
    assert (worlds.size, worlds.job.dp, worlds.job.ranks) == (6, 2, 72)
    for world in range(2):
        replicas = worlds.replicas(world)
        mesh = [plain.rank(r, 2 * s + t) for s in range(3) for r in replicas for t in range(2)]
        assert [folded.rank(world, shard) for shard in range(folded.shards)] == mesh
        assert folded.ranks_of(world) == sorted(mesh)
        assert folded.places_of(world) == sorted(set(map(plain.place, mesh)))
        for shard, rank in enumerate(mesh):
            assert (folded.replica(rank), folded.shard(rank)) == (world, shard)
            assert folded.twins(rank) == plain.twins(rank)


def test_a_view_of_worlds_names_no_replica():
    worlds, both = Worlds(Job(hosts=(), dp=8, shard=2, min_replicas=3)), dict.fromkeys
    view = View(healing=(2, 3), parked=(6, 7), admitted=(4, 5), rescuer=3,
                returned=both((4, 5), 9), generations=both((2, 3), 7), moved={5: "spare0"})  # fmt: skip
    assert worlds.job.min_replicas == 2
    assert worlds.view(view) == View(healing=(1,), parked=(3,), admitted=(2,), rescuer=1,
                                     returned={2: 9}, generations={1: 7}, moved={5: "spare0"})  # fmt: skip


def test_an_unchanged_script_keeps_its_replicas():
    assert Worlds(Job(hosts=(), dp=8, ep=4, elastic=False)).job.dp == 8
