"""The checkpoint store's fence and its write-once rule, in memory and on disk."""

import pytest

from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import Learn, Load, MemoryStore, Save
from firstfault.rank.directory import DirectoryStore
from firstfault.rank.fence import Sender

FIRST = View()
REPLACED = View(number=1, epoch=1, regroup=1, healing=(0,), generations={0: 1})
CHECKPOINT = Checkpoint(0, 10)


@pytest.fixture(params=["memory", "directory"])
def store(request, tmp_path):
    return MemoryStore() if request.param == "memory" else DirectoryStore(tmp_path)


def save(data, view=FIRST, replica=0):
    return Save(view, Sender(replica, 0, 7), replica, CHECKPOINT, 0, data)


def test_a_writer_that_the_store_knows_to_be_replaced_is_refused(store):
    store.handle(Learn(REPLACED))
    assert "replaced by generation 1" in store.handle(save(b"stale")).error
    assert store.refused == 1
    assert not store.handle(save(b"good", replica=1)).error
    assert store.handle(Load(FIRST, CHECKPOINT, 0)).data == b"good"


def test_a_shard_that_a_zombie_wrote_first_is_never_reported_saved(store):
    assert not store.handle(save(b"stale")).error
    assert "other data" in store.handle(save(b"good", REPLACED, replica=1)).error


def test_a_twin_may_save_the_same_shard_again(store):
    assert not store.handle(save(b"good")).error
    assert not store.handle(save(b"good", REPLACED, replica=1)).error


def test_the_fence_holds_across_processes(tmp_path):
    DirectoryStore(tmp_path).handle(Learn(REPLACED))
    assert DirectoryStore(tmp_path).handle(save(b"stale")).error


def test_a_damaged_shard_is_not_loaded(tmp_path):
    store = DirectoryStore(tmp_path)
    store.handle(save(b"good"))
    (path,) = tmp_path.glob("lineage-0/step-10/*")
    path.write_bytes(path.read_bytes()[:-1])
    assert "missing or damaged" in store.handle(Load(FIRST, CHECKPOINT, 0)).error
