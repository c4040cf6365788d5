"""Own state is set back, or is known to be ahead, and may move only in the block."""

from collections import deque
from itertools import cycle

import pytest

pytest.importorskip("torchdata")

import torch
from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader

from firstfault.torch import Counts, RefusalError, Stream
from firstfault.torch.checks import own_state
from firstfault.torch.loop.step import Step
from firstfault.torch.state import snapshot
from firstfault.torch.state.own import Own


class Source(Counts):
    def __iter__(self):
        for at in range(self.at, 99):
            self.at = at + 1
            yield at


def tracked(*objects):
    (own := Own(objects)).load(b"")
    own.find_readers()
    return own


def drop(own, attempt):
    own.open()
    found = attempt()
    own.close(), own.put_back()
    return found


@pytest.mark.parametrize("kind", [list, deque])
def test_a_generator_and_counts_are_set_back_into_what_the_script_holds(kind):
    own = tracked(generator := torch.Generator(), Counts(order=(order := kind([1, 2, 3]))))

    def draw():
        return torch.rand(1, generator=generator).item(), order.pop()

    assert drop(own, draw) == drop(own, draw)
    assert list(order) == [1, 2, 3] and not (own.is_ahead or own.moved())


def test_a_bare_object_is_never_set_back_but_is_known_to_be_ahead():
    own = tracked(source := Source(at=0))
    drop(own, int)
    assert not own.is_ahead
    drop(own, iter(source).__next__)
    assert own.is_ahead and source.at == 1


PLACE = Counts(at=0)


@pytest.mark.parametrize("by", ["argument", "closure", "global"])
def test_so_is_a_counts_in_which_a_generator_keeps_its_place(by):
    def by_argument(place):
        for place.at in range(place.at + 1, 99):  # noqa: B020
            yield

    def by_closure():
        for held.at in range(held.at + 1, 99):  # noqa: B020
            yield

    def by_global():
        for PLACE.at in range(PLACE.at + 1, 99):  # noqa: B020
            yield

    held = PLACE if by == "global" else Counts(at=0)
    items = {"argument": lambda: by_argument(held), "closure": by_closure, "global": by_global}[
        by
    ]()
    own = tracked(held, other := Counts(at=0))
    drop(own, items.__next__)
    assert own.is_ahead and [each is other for each in own.bare] == [False]


def test_a_batch_that_counted_though_its_process_never_heard_so_is_not_read_again():
    own = tracked(stream := Stream(range(9), None, 0), source := Source(at=0))
    own.open(), next(stream), next(iter(source))
    offered = own.close()
    own.put_back(), own.follow(offered), own.open()
    assert (next(stream), own.is_ahead) == (1, False)


def loader_with_epochs():
    return StatefulDataLoader(range(9), sampler=data.DistributedSampler(range(9), 1, 0))


@pytest.mark.parametrize(
    ("make", "move", "advice"),
    [
        (lambda: Stream(range(9), None, 0), next, r"batch = next\(batches\)"),
        (lambda: StatefulDataLoader(range(9)), lambda each: next(iter(each)), r"job\.stream"),
        (loader_with_epochs, lambda each: each.sampler.set_epoch(1), "on_pass=sampler.set_epoch"),
        (torch.Generator, lambda each: each.manual_seed(3), "move that line under"),
    ],
)
def test_a_move_outside_the_block_is_seen_and_the_refusal_says_what_to_write(make, move, advice):
    own = tracked(each := make())
    iter(each) if isinstance(each, data.DataLoader) else None
    assert not own.moved()
    move(each)
    with pytest.raises(RefusalError, match=advice):
        raise own_state.moved_outside(own.moved(), is_between_loops=False)


@pytest.mark.parametrize(
    "options",
    [
        {"sampler": data.RandomSampler(range(9))},
        {"sampler": data.WeightedRandomSampler([1.0] * 9, 9)},
        {"shuffle": True, "generator": torch.Generator()},
    ],
)
def test_a_bare_loader_whose_order_no_state_records_is_refused_and_its_stream_is_not(options):
    loader = StatefulDataLoader(range(9), **options)
    own_state.check_loaders([Stream(loader, None, 0), StatefulDataLoader(range(9), shuffle=True)])
    for bare in (loader, Source(loader=loader)):
        with pytest.raises(RefusalError, match=r"takes its order from .*job\.stream"):
            own_state.check_loaders([bare])


def test_a_stream_that_is_not_tracked_is_refused():
    with pytest.raises(RefusalError, match=r"own=\[batches\]"):
        own_state.check_are_tracked([Stream(range(9), None, 0)], [])


@pytest.mark.parametrize(
    "wrap", [iter, lambda each: map(str, each), lambda each: (i for i in each)]
)
def test_a_cycle_over_an_own_source_is_refused_and_one_over_several_sources_is_not(wrap):
    source = Source(at=0)
    next(turns := cycle([source, source]))
    own_state.check_not_cached([source])
    next(turns := cycle(wrap(source)))
    with pytest.raises(RefusalError, match=r"itertools\.cycle repeats"):
        own_state.check_not_cached([source])
    del turns


@pytest.mark.parametrize("workers", [0, 1])
def test_a_load_reaches_an_iterator_that_was_made_before_track_and_keeps_its_epochs_order(workers):
    def make():
        sampler = data.DistributedSampler(range(9), 1, 0)
        loader = StatefulDataLoader(range(9), sampler=sampler, num_workers=workers)
        return Wrapper({"train": loader}), loader

    first, loader = make()
    loader.sampler.set_epoch(3)
    next(batches := iter(loader))
    later, loader = make()
    held = iter(loader)
    Own([later]).load(tracked(first).close())
    assert list(held) == list(batches)


class Wrapper:
    def __init__(self, loaders):
        self.loaders = loaders

    def state_dict(self):
        return self.loaders["train"].state_dict()

    def load_state_dict(self, state):
        self.loaders["train"].load_state_dict(state)


def ahead(source):
    held = next(items := iter(source))
    for following in items:
        yield held
        held = following


@pytest.mark.parametrize("make", [lambda: StatefulDataLoader(range(99)), lambda: Source(at=0)])
@pytest.mark.parametrize("wrap", [ahead, iter])
def test_a_reader_that_keeps_an_item_of_a_bare_source_in_hand_is_refused(make, wrap):
    own = tracked(source := make())
    items, check, found = wrap(source), own_state.InHand(own, is_on=True), []
    for step in range(4):
        check.begin(), next(items)
        found.append(bool(check.end(step)))
    assert found == [False, False, wrap is ahead, False]


def test_one_of_a_stream_is_refused_before_an_attempt_that_is_run_again_can_count():
    own = tracked(stream := Stream(range(99), None, 0))
    items, check = ahead(stream), own_state.InHand(own, is_on=True)
    check.begin(), drop(own, items.__next__), check.end(0)
    check.begin(), drop(own, items.__next__)
    with pytest.raises(RefusalError, match="fetching ahead"):
        check.end(0)


def test_a_witness_has_a_place_among_the_members_though_it_is_not_one():
    step = Step(0, 0, {0: 0, 2: 1}, int, print, print)
    step.replica = 1
    assert 1 not in step.members and not step.has_doubled
    assert step.members.index(1) == 0 and step.has_doubled
    assert snapshot.unpack(snapshot.pack(step.members)) == (0, 2)
