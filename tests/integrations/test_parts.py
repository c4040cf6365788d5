"""The adapters' parts that need no job."""

import random
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from torch.utils.data import BatchSampler, DataLoader, WeightedRandomSampler  # noqa: E402

from firstfault.integrations import check_hooks, check_version, collectives, world  # noqa: E402
from firstfault.integrations.batches import Batches  # noqa: E402
from firstfault.integrations.layout import Layout  # noqa: E402
from firstfault.integrations.orders import Orders, draws_of  # noqa: E402
from firstfault.torch import RefusalError  # noqa: E402

FIRST = Layout(ranks=3, batch_size=2, accumulated=4, samples=100)


@pytest.mark.parametrize("asked", [(3, 2, 4), (5, 2, 4), (4, 2, 3), (6, 1, 4)])
def test_a_rerun_may_keep_its_settings_or_derive_them_from_its_ranks(asked):
    assert Layout(*asked, 100).check_goes_on_as(FIRST) is None


@pytest.mark.parametrize("asked", [(3, 4, 4, 100), (3, 4, 2, 100), (4, 2, 2, 100), (3, 2, 4, 99)])
def test_a_rerun_that_would_skip_or_repeat_samples_is_refused(asked):
    with pytest.raises(RefusalError, match="began as 3 ranks with a batch size of 2 and 4 acc"):
        Layout(*asked).check_goes_on_as(FIRST)


def test_a_release_is_refused_by_its_number_or_by_the_hooks_that_it_lacks():
    with pytest.raises(RefusalError, match=r"torch 2\..*install 'torch>=1.0,<1.5'"):
        check_version("torch", "1.0", "1.5")
    with pytest.raises(RefusalError, match=r"which lacks loop\.gone, other;"):
        check_hooks(
            "torch", SimpleNamespace(loop=SimpleNamespace(run=0)), "loop.run loop.gone other"
        )


def test_only_a_frameworks_own_lines_reach_its_world_of_one():
    reduce = world.for_the_script(lambda: "reduced", lambda: collectives.refuse("all_reduce"))
    assert eval("reduce()", {"__name__": "accelerate.state", "reduce": reduce}) == "reduced"
    with pytest.raises(RefusalError, match="with all_reduce, which would reach no other rank"):
        reduce()


@pytest.mark.parametrize("has_its_own", [False, True])
def test_a_drawn_order_is_a_plain_loaders_whichever_epochs_a_process_has_seen(has_its_own):
    torch.manual_seed(1)
    generator = torch.Generator().manual_seed(2) if has_its_own else None
    sampler = BatchSampler(WeightedRandomSampler(range(1, 21), 20, generator=generator), 4, False)
    orders = Orders(lambda _: list(sampler), sampler.sampler, draws_of(sampler.sampler), True)
    plain = []
    for epoch in range(4):
        plain.append([each.tolist() for each in DataLoader(range(20), batch_sampler=sampler)])
        for _ in range(epoch):
            list(DataLoader(range(3)))
            orders.note_evaluation(epoch + 1, 0)
    assert [orders.of(epoch) for epoch in (3, 0, 2, 1, 3)] == [plain[e] for e in (3, 0, 2, 1, 3)]


class Counted:
    def __init__(self):
        self.reads = []

    def __getitem__(self, index):
        self.reads.append(index)
        return index, torch.rand(()).item()


def batches_of(data, collate=list, **options):
    """Batch `n` is sample `n`. An epoch has a step of six batches, and one of three."""
    orders = Orders(lambda epoch: [[9 * epoch + n] for n in range(9)], None, draws_of(None), True)
    loader = DataLoader(data, collate_fn=collate, **options)
    return Batches(loader, orders, Layout(3, 1, 2, 9), 3, seed=0)


def test_a_batch_is_the_same_and_is_read_once_in_any_share():
    shares = [(1, 4), (1, 4), (1, 4, 0, 5), (), (2,), (3, 0), (3, 0), (5,)]
    batches, alone, place, taken = batches_of(data := Counted()), batches_of(Counted()), (0, 0), []
    for share in shares:
        batches.begin_step(*place, share)
        numbers = batches.of_step(*place)
        for number in (numbers[at] for at in share if at < len(numbers)):
            assert batches.read(number) == alone.read(number) and alone.read(number)[0][0] == number
            taken.append(number)
        place = batches.after(*place)
    assert sorted(data.reads) == sorted(taken)


class Changing:
    value = "first"

    def __getitem__(self, _):
        return self.value

    def set_epoch(self, _):
        raise AssertionError("only a framework may call this")


@pytest.mark.parametrize(
    ("options", "seen"),
    [({}, "next"), ({"num_workers": 1}, "next"), ({"num_workers": 1, "persistent_workers": True}, "first")],
)  # fmt: skip
def test_an_epoch_reads_the_data_as_its_hooks_have_left_it_unless_workers_persist(options, seen):
    batches = batches_of(data := Changing(), **options)
    for place, number in ((0, 0), 0), ((0, 2), 6):
        batches.begin_step(*place, [0])
        assert batches.read(number) == ["first"]
    data.value = "next"
    batches.begin_again()
    batches.begin_step(1, 0, [0])
    assert batches.read(9) == [seen]


class Drawing:
    def __init__(self, seed):
        import numpy

        self.seed, self.python, self.old = seed, random.Random(seed), numpy.random.RandomState(seed)
        self.inner = SimpleNamespace(new=numpy.random.default_rng(seed), torch=torch.Generator())

    def __call__(self, _):
        inner = self.inner.new.random(), torch.rand((), generator=self.inner.torch).item()
        return self.python.random(), self.old.rand(), *inner


def test_a_collators_own_generators_give_a_batch_the_same_whatever_was_read_before():
    one, other = (batches_of(range(9), collate := Drawing(7)) for _ in range(2))
    drawn = [one.read(number) for number in range(3)]
    assert other.read(2) == drawn[2] and len({n for batch in drawn for n in batch}) == 12
    assert batches_of(range(9), Drawing(8)).read(2) != drawn[2]
    assert collate(None) == Drawing(7)(None)  # for the script's own draws


@pytest.mark.parametrize("seeds", [(1, 2), (1, 1)])
def test_two_transforms_draw_alike_only_if_they_were_seeded_alike(seeds):
    class Views:
        def __call__(self, _):
            return self.first(None), self.second(None)

    views = Views()
    views.first, views.second = map(Drawing, seeds)
    for each, seed in zip((views.first, views.second), seeds, strict=True):
        del each.seed
        each.inner.torch.manual_seed(seed)
    first, second = batches_of(range(9), views).read(0)
    assert [a == b for a, b in zip(first, second, strict=True)] == [seeds[0] == seeds[1]] * 4
