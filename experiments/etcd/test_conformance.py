"""What firstfault needs of a ledger, asked of both on real processes."""

# ruff: noqa: S101

import asyncio

import pytest

from experiments.etcd.clusters import Builtin, Etcd, etcd_is_missing, old_disk
from experiments.etcd.ledgers import decide, follow, read

pytestmark = pytest.mark.processes

needs_etcd = pytest.mark.skipif(bool(etcd_is_missing()), reason=etcd_is_missing())
forgets = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Raft trusts the disk that it starts with"
)
BOTH = [Builtin, pytest.param(Etcd, marks=needs_etcd)]


def on_three(kind, folder, check):
    async def run():
        async with asyncio.timeout(120), kind(folder, 3) as cluster:
            await check(cluster)

    asyncio.run(run())


@pytest.mark.parametrize("kind", BOTH)
def test_rivals_learn_one_value_for_each_slot_and_a_follower_sees_them_in_order(kind, tmp_path):
    async def check(cluster):
        followed = follow(cluster.members["c2"])
        for slot in range(20):
            rivals = [decide([m], slot, name.encode()) for name, m in cluster.members.items()]
            assert set(await asyncio.gather(*rivals)) == {await anext(followed)}

    on_three(kind, tmp_path, check)


@pytest.mark.parametrize("kind", BOTH)
def test_a_read_at_any_member_holds_what_another_has_just_chosen(kind, tmp_path):
    async def check(cluster):
        values = [bytes([slot]) * (1 << 20 if slot == 3 else 1) for slot in range(9)]
        for slot, value in enumerate(values):
            await decide([cluster.members[f"c{slot % 3}"]], slot, value)
            assert await read(cluster.members[f"c{(slot + 1) % 3}"]) == values[: slot + 1]

    on_three(kind, tmp_path, check)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("kind", BOTH)
def test_a_majority_decides_and_a_minority_waits(kind, fault, tmp_path):
    async def check(cluster):
        names = await cluster.line_up()
        members = [cluster.members[name] for name in names]
        getattr(cluster, fault)(names[0])
        assert await decide(members, 0, b"a") == b"a"
        getattr(cluster, fault)(names[1])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(decide(members, 1, b"b"), 1)

    on_three(kind, tmp_path, check)


@pytest.mark.parametrize("kind", BOTH)
def test_a_value_outlives_the_death_of_every_member(kind, tmp_path):
    async def check(cluster):
        members = list(cluster.members.values())
        await decide(members, 0, b"a")
        cluster.kill(*cluster.names)
        cluster.start(*cluster.names)
        assert await decide(members, 0, b"b") == b"a"

    on_three(kind, tmp_path, check)


@pytest.mark.parametrize("kind", [Builtin, pytest.param(Etcd, marks=[needs_etcd, forgets])])
def test_an_old_disk_never_gives_a_slot_a_second_value(kind, tmp_path):
    async def check(cluster):
        wait_s = 5 if kind is Builtin else 60  # etcd answers as soon as it has a leader
        assert await old_disk(cluster, all_return=False, wait_s=wait_s) is None
        cluster.start(*(name for name in cluster.names if name not in cluster.processes))
        assert await decide(list(cluster.members.values()), 1, b"second") == b"first"

    on_three(kind, tmp_path, check)
