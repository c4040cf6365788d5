"""A stream gives each item once, through dropped attempts and new processes."""

import random
from itertools import chain, islice, repeat

import numpy as np
import pytest

pytest.importorskip("torchdata")

import torch
from torch.utils import data
from torchdata import nodes
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from firstfault.torch import Counts, Stream
from firstfault.torch.loop.inputs import Inputs
from firstfault.torch.state import dataloaders, snapshot
from firstfault.torch.state.own import Own
from firstfault.torch.state.randomness import Randomness
from tests.pytorch.workers import end_workers

SIZE = 12


@pytest.fixture(autouse=True)
def no_workers_left():
    """Or the next test's would be forked with them, and collect them."""
    yield
    end_workers()


class Stateless(data.IterableDataset):
    def __iter__(self):
        return iter(range(SIZE))


class Deferring(data.IterableDataset):
    """It shows a load only at its next item, as Hugging Face's streams do."""

    read, start = 0, 0

    def __iter__(self):
        self.read, self.start = self.start, 0
        while self.read < SIZE:
            self.read += 1
            yield self.read - 1

    def state_dict(self):
        return {"read": self.read}

    def load_state_dict(self, state):
        self.start = state["read"]


class Local(Counts):
    def __iter__(self):  # it keeps its place in a local variable, and shuffles by Python's numbers
        order = random.sample(range(SIZE), SIZE)
        for at in range(self.at, SIZE):
            self.at = at + 1
            yield order[at]
        self.at = 0


class Afresh(Counts):
    def __iter__(self):  # it starts again, whatever was loaded
        for self.at in range(SIZE):
            yield self.at


def sampled(make):
    return lambda **more: StatefulDataLoader(range(SIZE), sampler=make(), **more)


def seeded():
    return torch.Generator().manual_seed(1)


def batched():
    return data.BatchSampler(data.RandomSampler(range(SIZE)), 1, drop_last=False)


LOADERS = {
    "shuffled": lambda **more: StatefulDataLoader(range(SIZE), shuffle=True, **more),
    "generator": lambda **more: StatefulDataLoader(
        range(SIZE), shuffle=True, generator=seeded(), **more
    ),
    "stateless set": lambda **more: StatefulDataLoader(Stateless(), **more),
    "deferring set": lambda **more: StatefulDataLoader(Deferring(), **more),
    "random": sampled(lambda: data.RandomSampler(range(SIZE))),
    "subset": sampled(lambda: data.SubsetRandomSampler(range(SIZE))),
    "seeded subset": sampled(lambda: data.SubsetRandomSampler(range(SIZE), seeded())),
    "weighted": sampled(lambda: data.WeightedRandomSampler([1.0] * SIZE, SIZE, False)),
    "distributed": sampled(lambda: data.DistributedSampler(range(SIZE), 1, 0)),
    "stateful distributed": sampled(lambda: StatefulDistributedSampler(range(SIZE), 1, 0)),
    "batched": lambda **more: StatefulDataLoader(range(SIZE), batch_sampler=batched(), **more),
    "unbatched": lambda **more: StatefulDataLoader(
        torch.arange(SIZE), batch_size=None, sampler=batched(), **more
    ),
    "plain": lambda **more: data.DataLoader(range(SIZE), shuffle=True, **more),
}
OTHERS = {
    "list": lambda: list(range(SIZE)),
    "local": lambda: Local(at=0),
    "afresh": lambda: Afresh(at=0),
    "nodes": lambda: nodes.Loader(nodes.IterableWrapper(range(SIZE))),
}
WORKERS = [{}, {"num_workers": 1}, {"num_workers": 1, "persistent_workers": True}]
CASES = [
    *((kind, {}) for kind in OTHERS),
    *((kind, workers) for kind in LOADERS for workers in WORKERS),
]


class Process:
    def __init__(self, kind, workers, state=b"", is_bare=False, before=None):
        torch.manual_seed(len(state))  # a new process need not be seeded as the first was
        random.seed(len(state))
        source = (LOADERS | OTHERS)[kind](**workers)
        on_pass = getattr(getattr(source, "sampler", None), "set_epoch", None)
        self.own = Own([source if is_bare else Stream(source, on_pass, 0)])
        self.own.load(state, before, replays=before is not None)
        self.items = chain.from_iterable(repeat(source)) if is_bare else self.own.objects[0]

    def attempt(self, count, counts=True):
        assert not self.own.moved()
        self.own.open()
        items = list(map(int, islice(self.items, count)))
        self.own.close()
        self.own.count() if counts else self.own.put_back()
        return items * counts


def are_whole_passes(used):
    passes = [used[first : first + SIZE] for first in range(0, len(used) - SIZE + 1, SIZE)]
    return len(passes) > 1 and all(sorted(each) == list(range(SIZE)) for each in passes)


@pytest.mark.parametrize(("kind", "workers"), CASES)
def test_drops_and_new_processes_leave_the_order_as_it_would_have_been(kind, workers):
    process, used = Process(kind, workers), []
    for count, is_dropped in [(3, False), (2, True), (7, False), (1, True), (14, False)]:
        process.attempt(count + 2, counts=False) if is_dropped else None
        used += process.attempt(count)
        state, process = process.own.counted, None
        end_workers()  # a new process inherits no workers
        process = Process(kind, workers, state)
    assert are_whole_passes(used)
    assert used == Process(kind, workers).attempt(len(used))


def test_a_loader_with_its_own_generator_gives_what_it_gives_by_itself():
    plain = map(int, chain.from_iterable(repeat(LOADERS["generator"]())))
    assert Process("generator", {}).attempt(30) == list(islice(plain, 30))


@pytest.mark.parametrize("by", ["loader", "sampler"])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_generator_that_shuffles_and_gives_noise_draws_as_in_a_plain_loop(by, is_resumed):
    def make():
        generator = torch.Generator().manual_seed(1)
        order = {"sampler": data.RandomSampler(range(SIZE), generator=generator)}
        given = order if by == "sampler" else {"shuffle": True, "generator": generator}
        return StatefulDataLoader(range(SIZE), **given), generator

    def draw(items, generator):
        return int(next(items)), float(torch.rand((), generator=generator))

    loader, generator = make()
    plain, own = chain.from_iterable(repeat(loader)), None
    for due in [draw(plain, generator) for _ in range(3 * SIZE)]:
        if own is None or is_resumed:
            loader, generator = make()
            counted = own.counted if own else b""
            (own := Own([Stream(loader, None, 0), generator])).load(counted)
        for end in (own.put_back, own.count):
            own.open()
            assert draw(*own.objects) == due
            own.close()
            end()


def test_each_pass_is_announced_once_and_again_where_it_is_resumed():
    def read(state, count):
        (own := Own([stream := Stream(range(3), passes.append, 0)])).load(state)
        own.open(), list(islice(stream, count))
        return own.close()

    passes = []
    read(read(b"", 4), 3)
    assert passes == [0, 1, 1, 2]


def test_an_item_is_given_again_as_it_was_though_the_script_has_changed_it():
    (own := Own([stream := Stream([torch.ones(1), torch.zeros(1)], None, 0)])).load(b"")
    for _ in range(3):
        own.open()
        assert next(stream).mul_(2) == 2
        own.close(), own.put_back()


def test_reading_draws_none_of_the_scripts_random_numbers():
    def draw():
        return torch.rand(1).item(), random.random(), np.random.rand()

    process, before = Process("random", {}), Randomness.now()
    wanted = draw()
    before.restore()
    process.attempt(SIZE + 1)
    assert draw() == wanted


def test_a_twin_repeats_an_attempt_on_lent_inputs_and_then_goes_on_with_its_own():
    def make(first):
        parts = Stream(range(first, 99), None, 0), torch.Generator().manual_seed(first)
        (own := Own(parts)).load(b"")
        return own

    def attempt(own):
        stream, generator = own.objects
        own.open()
        read = next(stream), next(stream), torch.rand(1, generator=generator).item()
        own.close()
        return read

    donor, twin = make(0), make(50)
    attempt(donor), donor.count()
    lent = Inputs(7, Randomness.now(), donor.at_top(), [donor.streams[0].ahead()]).pack()
    twin.borrow(*Inputs.unpack(lent)[2:4])
    assert attempt(twin) == attempt(donor) and twin.streams[0].took_what_was_lent
    twin.put_back()
    assert attempt(twin) == attempt(make(50))


def test_a_source_that_does_not_start_again_is_named():
    stream = Stream(iter(range(2)), None, 0)
    with pytest.raises(RuntimeError, match="pass 1 over range_iterator has no items"):
        list(islice(stream, 3))


BARE = ["shuffled", "stateless set", "deferring set", "distributed", "stateful distributed"]


@pytest.mark.parametrize("workers", WORKERS[:2])
@pytest.mark.parametrize("kind", BARE)
def test_a_bare_loader_goes_on_in_new_processes_and_then_in_a_stream(kind, workers):
    used, state = [], b""
    for count in (3, 0, 4, 7):
        used += (process := Process(kind, workers, state, is_bare=True)).attempt(count)
        state, process = process.own.counted, None
        end_workers()
    assert are_whole_passes(used + Process(kind, workers, state).attempt(2 * SIZE))


@pytest.mark.parametrize("workers", WORKERS[:2])
@pytest.mark.parametrize("kind", [*BARE, "nodes"])
@pytest.mark.parametrize("read", [3, SIZE - 1, SIZE])
def test_a_warm_up_that_repeats_the_last_batch_leaves_a_bare_loader_in_place(kind, workers, read):
    workers = {} if kind in OTHERS else workers
    first = Process(kind, workers, is_bare=True)
    first.attempt(read)
    before = first.own.counted
    first.attempt(2)
    after, wanted, first = first.own.counted, first.attempt(2), None
    end_workers()
    for count in (1, 2):
        later = Process(kind, workers, after, is_bare=True, before=before)
        later.attempt(count, counts=False)
        assert later.own.is_ahead == (count == 1)
    assert later.attempt(2) == wanted


@pytest.mark.parametrize("kind", ["random", "subset", "seeded subset", "weighted"])
def test_a_stream_keeps_the_order_that_format_3_saved_beside_a_bare_loader(kind):
    loader = LOADERS[kind]()
    items = iter(loader)
    source = (loader.sampler.generator or torch.default_generator).get_state()
    used = list(map(int, islice(items, 5)))
    state = snapshot.pack([loader.state_dict() | {dataloaders.ORDER: source}])
    later = Process(kind, {}, state)
    used += later.attempt(3)
    assert are_whole_passes(used + Process(kind, {}, later.own.counted).attempt(2 * SIZE))
