"""How a state is cut into slices, and what a folder that is pruned meanwhile may leave."""

from contextlib import nullcontext, suppress
from functools import partial
from itertools import count

import pytest

torch = pytest.importorskip("torch")

from firstfault.rank.disk import Disk  # noqa: E402
from firstfault.torch.checkpoints import slices  # noqa: E402
from firstfault.torch.checkpoints.slices import Differ, Shared  # noqa: E402
from tests.pytorch.test_files import suspended  # noqa: E402
from tests.rank.test_folder import Lineage  # noqa: E402


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(slices, "LEAST_BYTES", 64)


def odd_things():
    base = torch.arange(600.0).view(20, 30)
    return {
        "plain": base, "tied": base, "gaps": base.clone()[:, ::2], "none": base[:0],
        "repeated": base[0].clone().expand(9, 30), "turned": base.bfloat16().T, "flags": base > 7,
        "conjugate": base.cdouble().conj(), "one": torch.tensor(3), "thin": base.half()[None, ..., None],
    }  # fmt: skip


def names_of(twins):
    replicas = range(len(twins))
    shared = [Shared(each, each, replicas) for each in twins]
    listed = [str(shared[at].slice_of(at)[1]._replace(digest="0")) for at in replicas]
    return shared[0].division.names(listed)


@pytest.mark.parametrize("writers", [2, 3, 7, 64])
def test_the_slices_hold_each_byte_once_and_are_even(writers):
    tensors = list(odd_things().values())
    cut = [slices.parts(tensors, at, writers) for at in range(writers)]
    for at, tensor in ((at, each) for at, each in enumerate(tensors) if each.numel()):
        whole = torch.cat([each[at] for each in cut if at in each])
        assert whole.equal(slices.snapshot.flat(tensor))
    sizes = [sum(part.nbytes for part in each.values()) for each in cut]
    assert max(sizes) <= (sum(sizes) + 64 * len(tensors)) / writers + 64


def test_where_the_cuts_fall_never_changes():
    found = slices.parts([torch.arange(20.0), torch.arange(100, dtype=torch.int16)], 1, 4)
    assert {at: (part[0].item(), len(part)) for at, part in found.items()} == {1: (0, 64)}


@pytest.mark.parametrize("odd", range(4))
def test_a_wrong_element_stops_the_save_unless_its_replica_neither_writes_nor_hashes_it(odd):
    for at in range(4):
        twins = [{"weight": torch.zeros(1024)} for _ in range(4)]
        twins[odd]["weight"][256 * at + 7] = 1
        with pytest.raises(Differ) if (at - odd) % 4 < 2 else nullcontext():
            names_of(twins)


def test_twins_that_divide_it_otherwise_never_match():
    with pytest.raises(Differ):
        names_of([{"a": torch.zeros(1024)}, {"b": torch.zeros(1024)}])


def test_only_what_must_be_finite_stops_its_slice():
    state = {"mask": torch.full([512], -torch.inf), "weight": torch.zeros(512)}
    assert Shared(state, ["weight"], [0, 1]).slice_of(0)
    state["weight"][-1] = torch.nan
    assert Shared(state, ["weight"], [0, 1]).slice_of(1) is None


def test_a_writer_whose_folder_is_pruned_at_any_line_leaves_no_index_without_slices(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("os.fsync", lambda _: None)

    def save(job):
        rank, view = job.ranks[0], job.view
        with suppress(OSError):
            rank.save_slice(view, 10, lambda file: "slice")
            rank.save(view, 0, 0, 10, lambda file: rank.hold_slices(view, 10, ["slice"]))

    for line in count(1):
        folder = (root := tmp_path / str(line)) / "lineage-0/step-10"
        prune = partial(Disk(root).remove, "lineage-0/step-10")
        was_pruned = suspended(
            partial(save, Lineage(root, 1).claim()), line, prune, ("rank/disk.py",)
        )
        assert (folder / "slices-0/slice").exists() or not (folder / "shard-0").exists()
        if not was_pruned:
            break
    assert line > 50 and (folder / "shard-0").exists()
