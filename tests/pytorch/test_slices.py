"""A shard that twins write between them, as this library and `torch.distributed.checkpoint` read it."""

import errno
import io
import subprocess
import sys
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count

import pytest

torch = pytest.importorskip("torch")

import torch.distributed.checkpoint as dcp  # noqa: E402
from torch import nn  # noqa: E402
from torch.distributed.checkpoint import state_dict as library  # noqa: E402

from firstfault.rank.disk import Disk, Unreadable  # noqa: E402
from firstfault.rank.lineages import Shape  # noqa: E402
from firstfault.torch import Counts, StartFrom  # noqa: E402
from firstfault.torch.checkpoints import chunks, contents, metadata, origin  # noqa: E402
from firstfault.torch.checkpoints.by_name import OtherModel  # noqa: E402
from firstfault.torch.checkpoints.slices import Buffer, Incomplete, NotFinite, Slice  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402
from tests.pytorch.test_files import suspended  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")
SLICES = "step/slices-0"


@pytest.fixture(autouse=True)
def small_chunks(monkeypatch):
    monkeypatch.setattr(chunks, "SMALL_BYTES", 256)


def trained(seed, steps=2, more=()):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Conv2d(3, 40, 3), nn.BatchNorm2d(40), nn.Linear(3, 3), nn.Linear(3, 3))
    model.to(memory_format=torch.channels_last)[3].weight = model[2].weight
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
    for _ in range(steps):
        model(torch.randn(2, 3, 5, 5)).square().sum().backward()
        optimizer.step(), optimizer.zero_grad(), scheduler.step()
    return State([model, optimizer, scheduler, *more], [])


def save(root, twins, lost=(), lets_go=True, meanwhile=int):
    disk, replicas = Disk(root), range(len(twins))
    first = Slice(contents.whole(twins[0], Course(step=7, batches=20)), replicas, 0)
    others = [Slice(contents.for_a_slice(twins[at]), replicas, at) for at in replicas[1:]]
    for each in (first, *others) if lets_go else ():
        assert each.let_go(Buffer(1))
    meanwhile()
    for each in (each for each in others if each.place not in lost):
        each.write(disk, SLICES)
    index = first.complete(disk, SLICES, lost.__contains__)
    disk.create("step/shard-0", index.writer(disk, "step"))
    metadata.write(disk, "step", 1)
    return index


def alone(_, index, tensors, read):
    for placed in index.placed:
        slot = placed.chunk.slot
        read(placed, chunks.bytes_of(placed.chunk, index.manifest.slots[slot], tensors[slot]))


def load(root, state):
    with ExitStack() as held:
        files = origin.Files(Disk(root), ["step"], held)
        origin.Sliced(files, files.index("shard-0"), alone, None).load(state, True)
    return state


def odd_things(seed):
    base = torch.arange(600.0).add(seed).view(20, 30)
    return Counts(
        gaps=base[:, ::2], repeated=base[0].expand(9, 30), turned=base.bfloat16().T, none=base[:0],
        flags=base > 7, conjugate=base.cfloat().conj(), sparse=base.to_sparse(), text=(str(seed),),
        thin=base.reshape(1, 600, 1),
    )  # fmt: skip


@pytest.mark.parametrize("writers", [1, 2, 7])
def test_slices_are_even_and_load_as_the_state_was_when_they_were_copied(tmp_path, writers):
    twins = [trained(1, more=[odd_things(1)]) for _ in range(writers)]
    wanted = twins[0].digest()
    save(tmp_path, twins, meanwhile=lambda: [each.parameters()[0].data.zero_() for each in twins])
    assert load(tmp_path, trained(2, 0, [odd_things(2)])).digest() == wanted
    with ExitStack() as held:
        placed = origin.Files(Disk(tmp_path), ["step"], held).index("shard-0").placed
    sizes = [sum(p.chunk.nbytes for p in placed if p.file == f) for f in {p.file for p in placed}]
    sparse_bytes = 600 * 20  # which the first writes alone
    assert len(sizes) == writers and min(sizes) > 0.6 * (sum(sizes) - sparse_bytes) / writers


def test_a_buffer_is_used_again():
    buffer, part = Buffer(1), torch.ones(1000, dtype=torch.uint8)
    first = buffer.copies([part])
    assert buffer.copies([part])[0].data_ptr() == first[0].data_ptr()


def test_the_library_loads_it_into_a_new_model_and_optimizer(tmp_path):
    save(tmp_path, twins := [trained(1), trained(1), trained(1)])
    model, optimizer, scheduler = (new := trained(2, 0)).objects
    weights, moments = library.get_state_dict(model, optimizer)
    wanted = {"model": weights, "optimizer": moments, "StepLR": scheduler, "step": 0}
    dcp.load(wanted, checkpoint_id=tmp_path / "step")
    library.set_state_dict(model, optimizer, model_state_dict=weights, optim_state_dict=moments)
    assert (new.digest(), wanted["step"]) == (twins[0].digest(), 7)


def test_it_converts_to_one_file_in_a_python_without_firstfault(tmp_path):
    save(tmp_path, twins := [trained(1, more=[odd_things(1)]) for _ in range(2)])
    lines = (
        "import sys; sys.modules['firstfault'] = None\n"
        "from torch.distributed.checkpoint.format_utils import dcp_to_torch_save\n"
        "dcp_to_torch_save('step', 'one.pt')"
    )
    subprocess.run([sys.executable, "-c", lines], cwd=tmp_path, check=True)
    found = torch.load(tmp_path / "one.pt")
    torch.testing.assert_close(found["model"], twins[0].objects[0].state_dict(), rtol=0, atol=0)
    assert found["Counts"]["turned"].equal(odd_things(1).turned)


def test_a_save_that_loses_a_writer_is_no_checkpoint(tmp_path):
    with pytest.raises(Incomplete, match="replica 1 did not"):
        save(tmp_path, [trained(1) for _ in range(3)], lost=[1])


@pytest.mark.parametrize("odd", range(3))
def test_one_wrong_element_in_any_replica_is_never_saved(tmp_path, odd):
    refused = 0
    for at in range(0, 40, 5):
        twins = [trained(1) for _ in range(3)]
        optimizer, weight = twins[odd].objects[1], twins[odd].parameters()[0]
        [weight.data, *list(optimizer.state[weight].values())[1:]][at % 3][at, 0, 0, 0] += 1
        try:
            save(tmp_path / str(at), twins)
        except Incomplete:
            refused += 1
        else:
            assert load(tmp_path / str(at), trained(2, 0)).digest() == twins[odd - 1].digest()
    assert 0 < refused < 8


def test_at_a_loops_end_the_first_writes_what_others_lack_or_hold_otherwise(tmp_path):
    save(tmp_path, twins := [trained(1), trained(1), trained(3)], lost=[1], lets_go=False)
    assert load(tmp_path, trained(2, 0)).digest() == twins[0].digest()


def test_what_is_not_finite_in_the_last_slice_stops_the_save(tmp_path):
    for each in (twins := [trained(1) for _ in range(3)]):
        each.objects[1].state[each.parameters()[-1]]["exp_avg_sq"][1] = torch.inf
    with pytest.raises(NotFinite, match="exp_avg_sq'] is not finite"):
        save(tmp_path, twins)


def test_damage_anywhere_in_a_slice_is_found(tmp_path):
    path = tmp_path / "step" / save(tmp_path, [trained(1), trained(1)]).placed[-1].file
    sound, state = path.read_bytes(), trained(2, 0)
    places = range(0, len(sound), len(sound) // 40)
    flipped = (sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :] for at in places)
    for data in (*flipped, sound[:-1], sound[: len(sound) // 2], b""):
        path.write_bytes(data)
        with pytest.raises(Unreadable, match="slices-0"):
            load(tmp_path, state)


@pytest.mark.parametrize("room", [0, 100, 2000, 41_000])
def test_a_disk_that_fills_within_a_chunk_gives_its_own_error(room):
    class Small(io.BytesIO):
        def write(self, data):
            if self.tell() + len(data) > room:
                raise OSError(errno.ENOSPC, "no room")
            return super().write(data)

    with pytest.raises(OSError, match="no room"):
        chunks.save(torch.ones(10_000), Small())


def test_a_writer_whose_folder_is_pruned_at_any_line_leaves_no_hollow_checkpoint(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("os.fsync", lambda _: None)
    state = State([nn.Linear(2, 2)], [])

    def try_to_save(root):
        with suppress(OSError, Unreadable):
            save(root, [state])

    for line in count(1):
        root = tmp_path / str(line)
        prune = partial(Disk(root).remove, "step")
        was_pruned = suspended(partial(try_to_save, root), line, prune, ("rank/disk.py",))
        if (root / "step/shard-0").exists():
            assert load(root, State([nn.Linear(2, 2)], [])).digest() == state.digest()
        if (root / "step/.metadata").exists():
            dcp.load({"model": nn.Linear(2, 2), "step": 0}, checkpoint_id=root / "step")
        if not was_pruned:
            break
    assert line > 50 and (root / "step/.metadata").exists()


def as_the_tutorial(model, optimizer, scheduler):
    weights, moments = library.get_state_dict(model, optimizer)
    return {"app": {"model": weights, "optim": moments, "step": 40}, "lr": scheduler.state_dict()}


def as_they_are(model, optimizer, scheduler):
    return {"net": model, "opt": optimizer, "sched": scheduler, "step": torch.tensor(40)}


def as_torchtitan(model, optimizer, scheduler):
    options = library.StateDictOptions(flatten_optimizer_state_dict=True)
    weights, moments = library.get_state_dict(model, optimizer, options=options)
    return weights | {"optimizer": moments, "lr_scheduler": scheduler, "train_state": {"step": 40}}


def foreign(folder, **options):
    return origin.Foreign(StartFrom(folder, **options), Shape(1, 1), replicas=3)


@pytest.mark.parametrize("arranged", [as_the_tutorial, as_they_are, as_torchtitan])
def test_another_programs_folder_gives_its_state_and_step(tmp_path, arranged):
    dcp.save(arranged(*(theirs := trained(1)).objects), checkpoint_id=tmp_path)
    (found := foreign(tmp_path)).load(ours := trained(2, 0), True)
    assert (ours.digest(), found.course().step, found.course().batches) == (
        theirs.digest(),
        40,
        120,
    )


def test_so_does_one_of_our_own_with_its_count_of_batches(tmp_path):
    save(tmp_path, twins := [trained(1), trained(1)])
    (found := foreign(tmp_path / "step")).load(ours := trained(2, 0), True)
    assert (ours.digest(), found.course().step, found.course().batches) == (
        twins[0].digest(),
        7,
        20,
    )


def test_what_a_folder_lacks_or_holds_twice_must_be_said(tmp_path):
    dcp.save(
        {"a": trained(1).objects[0], "b": (b := trained(3).objects[0])}, checkpoint_id=tmp_path
    )
    with pytest.raises(ValueError, match="give StartFrom step="):
        foreign(tmp_path).course()
    for keys, why in [
        ({}, "model could be under any of a, b"),
        ({"model": "b"}, "optimizer could be nowhere"),
        ({"model": "c"}, r"it has no c\.0\.weight"),
        ({"net": "b"}, "net is none of the tracked objects: model, optimizer, StepLR"),
    ]:
        with pytest.raises((ValueError, OtherModel), match=why):
            foreign(tmp_path, keys=keys).load(trained(2, 0), True)
    keys = {"model": "b", "optimizer": None, "StepLR": None}
    foreign(tmp_path, keys=keys).load(ours := trained(2, 0), True)
    assert ours.parameters()[0].equal(b[0].weight) and not ours.objects[1].state


@pytest.mark.parametrize(
    ("layers", "why"), [([4], r"model\.1\.bias has no place"), ([4, 5], r"has the shape \[4, 4\]")]
)
def test_another_model_is_refused(tmp_path, layers, why):
    dcp.save({"model": nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))}, checkpoint_id=tmp_path)
    with pytest.raises(OtherModel, match=why):
        foreign(tmp_path).load(State([nn.Sequential(*(nn.Linear(4, n) for n in layers))], []), True)


def test_a_folder_that_is_no_checkpoint_is_refused(tmp_path):
    with pytest.raises(ValueError, match=r"no file \.metadata"):
        foreign(tmp_path)
    (tmp_path / ".metadata").write_text("half")
    with pytest.raises(ValueError, match="cannot be read"):
        foreign(tmp_path)
