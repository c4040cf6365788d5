"""A stream gives what its source would, and a new process goes on with the very same samples."""

import gc
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np
import pytest

pytest.importorskip("torchdata")

import torch
import xxhash
import zstandard
from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader

from firstfault.torch import Counts, RefusalError, Stream
from firstfault.torch.checks.same_data import SameItems
from firstfault.torch.loop.inputs import Inputs
from firstfault.torch.state import heap, snapshot
from firstfault.torch.state.own import Own
from firstfault.torch.state.randomness import Randomness
from tests.open_bugs import open_bug
from tests.pytorch.workers import end_workers

SIZE = 12


@pytest.fixture(autouse=True)
def no_workers_left():
    yield
    end_workers()


def process(*sources, state=b"", on_pass=None, **options):
    gc.collect()  # a new process inherits no workers
    own = Own([Stream(each, on_pass, number, **options) for number, each in enumerate(sources)])
    own.load(state)
    return own


def read(own, steps, stream=0, take=next):
    items = []
    for _ in range(steps):
        own.open()
        items.append(int(take(own.streams[stream])))
        own.close(), own.count()
    return items


def seed(of_torch=0, of_python=0):
    torch.manual_seed(of_torch), random.seed(of_python), np.random.seed(0)


class Order(data.IterableDataset):
    """As a data set, or as a sampler."""

    def __init__(self, draw):
        self.draw, self.samples, self.passes = draw, list(range(SIZE)), 0
        self.rng = np.random.default_rng()

    def __iter__(self):
        return iter(self.draw(self))


def shuffled(own):
    return random.sample(own.samples, SIZE)


def in_place(own):
    random.shuffle(own.samples)
    return own.samples


def buffered(own):
    held = []
    for each in own.samples:
        held.append(each)
        if len(held) == 5:
            yield held.pop(random.randrange(5))
    yield from held


def counted(own):
    yield from random.Random(own.passes).sample(own.samples, SIZE)
    own.passes += 1


class Offsets(Counts):
    def __next__(self):
        return torch.randint(10**6, ())


class Forgetful(Counts, data.IterableDataset):
    """Its state is how far it has filled its buffer, as a Hugging Face stream's is."""

    def __iter__(self):
        held = []
        while self.at < SIZE:
            held.append(self.at)
            self.at += 1
            if len(held) == 5:
                yield held.pop(random.randrange(5))
        yield from held
        self.at = 0


class Deferring(data.Sampler):
    given = start = 0

    def __iter__(self):
        self.given, self.start = self.start, 0
        while self.given < SIZE:
            self.given += 1
            yield self.given - 1

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.start = state["given"]


ORDERS = {
    "shuffled": shuffled,
    "in place": in_place,
    "buffered": buffered,
    "counted": counted,
    "own generator": lambda own: own.rng.permutation(SIZE).tolist(),
    "unseeded": lambda _: np.random.default_rng().permutation(SIZE).tolist(),
    "unseeded in Python": lambda own: random.Random().sample(own.samples, SIZE),
}
FORMS = {
    "set": lambda order: data.DataLoader(order),
    "stateful set": lambda order: StatefulDataLoader(order),
    "sampler": lambda order: data.DataLoader(range(SIZE), sampler=order),
    "stateful sampler": lambda order: StatefulDataLoader(range(SIZE), sampler=order),
}
KEPT = {"num_workers": 1, "persistent_workers": True}
SOURCES = {
    f"{order} {form}": lambda order=order, form=form: FORMS[form](Order(ORDERS[order]))
    for order, form in itertools.product(ORDERS, FORMS)
} | {
    "shuffled in kept workers": lambda: data.DataLoader(Order(shuffled), **KEPT),
    "buffered in kept workers": lambda: data.DataLoader(Order(buffered), **KEPT),
    "random offsets": Offsets,
    "forgetful": lambda: Forgetful(at=0),
    "forgetful in workers": lambda: StatefulDataLoader(Forgetful(at=0), num_workers=1),
    "deferring sampler": lambda: StatefulDataLoader(range(SIZE), sampler=Deferring()),
}


@pytest.mark.parametrize("kind", SOURCES)
def test_each_new_process_reads_what_the_first_would_have(kind):
    seed()
    first = process(SOURCES[kind]())
    got, state = read(first, 1), first.counted
    wanted, first = got + read(first, 3 * SIZE), None
    for steps in (2, 4, 5, 1, 6, 13, 5):
        seed(steps, steps), end_workers()
        got += read(later := process(SOURCES[kind](), state=state), steps)
        state, later = later.counted, None
    assert got == wanted


KEPT_PLACES = Path(__file__).parents[1] / "fixtures" / "streams-0.3.0.zst"


@pytest.mark.parametrize("kind", [each for each in SOURCES if "unseeded" not in each])
def test_a_place_that_an_earlier_release_saved_resumes_at_the_same_sample(kind):
    """That release read 19 items, and then those wanted. Unseeded orders go by line numbers."""
    state, wanted = msgspec.msgpack.decode(zstandard.decompress(KEPT_PLACES.read_bytes()))[kind]
    got = read(later := process(SOURCES[kind](), state=state), 2)
    state, _ = later.counted, end_workers()
    assert got + read(process(SOURCES[kind](), state=state), SIZE) == wanted


def test_ranks_that_seed_a_generator_alike_draw_alike_from_it_and_from_no_other():
    def of_rank(rank, draw):
        seed(of_torch=rank)
        return read(process(Order(draw)), 2 * SIZE)

    assert of_rank(0, shuffled) == of_rank(1, shuffled)
    assert of_rank(0, lambda _: torch.randperm(SIZE)) != of_rank(1, lambda _: torch.randperm(SIZE))


def test_a_seed_that_the_source_sets_holds_through_its_pass():
    random.seed(0)
    wanted = list(Order(buffered))
    assert read(process(Order(buffered), on_pass=random.seed), SIZE) == wanted


def test_two_streams_shuffle_apart():
    seed()
    own = process(*(data.DataLoader(range(SIZE), shuffle=True) for _ in range(2)))
    assert read(own, SIZE, stream=0) != read(own, SIZE, stream=1)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("samples", [range(SIZE - 1, -1, -1), range(3)])
def test_a_source_that_gives_other_samples_than_had_counted_is_refused(form, samples):
    read(first := process(FORMS[form](Order(lambda own: own.samples))), 7)
    later = process(FORMS[form](Order(lambda _: samples)), state=first.counted)
    with pytest.raises(RefusalError, match="first 7 items of pass 0"):
        read(later, 1)


def test_a_stream_that_is_not_checked_goes_on_from_its_count():
    read(first := process(range(SIZE)), 7)
    assert read(process(range(50, 99), state=first.counted, is_checked=False), 1) == [57]


@pytest.mark.parametrize("is_indexed", [True, False])
def test_augmentation_that_cannot_be_repeated_is_not_refused(is_indexed):
    def make():
        samples = range(SIZE) if is_indexed else Order(lambda own: own.samples)
        label = float if is_indexed else int
        noise = random.SystemRandom().random
        return data.DataLoader(samples, collate_fn=lambda each: (label(*each), noise()))

    def take(stream):
        return next(stream)[0]

    read(first := process(make()), 7, take=take)
    assert read(process(make(), state=first.counted), 1, take=take) == [7]


class Tokens(Counts):
    length = 1

    def __next__(self):
        self.at += Tokens.length
        return self.at


def test_a_source_with_a_state_may_give_longer_items_as_the_script_asks(monkeypatch):
    read(first := process(Tokens(at=0)), 7)
    monkeypatch.setattr(Tokens, "length", 10)
    assert read(process(Tokens(at=0), state=first.counted), 2) == [17, 27]


@open_bug("a curriculum may have changed its items")
def test_but_one_whose_samples_have_changed_is_refused():
    class Rows(Counts):
        first = 0

        def __next__(self):
            self.at += 1
            return Rows.first + self.at

    read(first := process(Rows(at=0)), 7)
    Rows.first, items = 100, []
    with suppress(RefusalError):
        items = read(process(Rows(at=0), state=first.counted), 1)
    assert not items


def test_workers_give_their_items_in_an_order_that_can_be_repeated():
    loader = data.DataLoader(range(SIZE), num_workers=2, in_order=False)
    assert read(process(loader), SIZE) == list(range(SIZE)) and loader.in_order


def test_an_epoch_that_the_script_sets_holds_from_the_next_pass():
    def make(state=b""):
        sampler = data.DistributedSampler(range(SIZE), 1, 0)
        return process(StatefulDataLoader(range(SIZE), sampler=sampler), state=state), sampler

    first, sampler = make()
    sampler.set_epoch(1), read(first, 7)
    later, its_sampler = make(first.counted)
    sampler.set_epoch(2), its_sampler.set_epoch(2)
    assert read(later, SIZE) == read(first, SIZE)


def past_errors(stream):
    try:
        return next(stream)
    except ZeroDivisionError:
        return next(stream)


def corrupt(samples):
    return samples[0] + 0 // (samples[0] - 2)


@pytest.mark.parametrize("samples", [range(SIZE), Order(lambda own: own.samples)])
def test_an_error_that_the_script_has_caught_is_passed_again(samples):
    read(first := process(data.DataLoader(samples, collate_fn=corrupt)), 5, take=past_errors)
    later = process(data.DataLoader(samples, collate_fn=corrupt), state=first.counted)
    assert read(later, 2, take=past_errors) == [6, 7]


def test_an_error_that_is_read_ahead_waits_for_the_scripts_own_call():
    read(own := process(data.DataLoader(range(SIZE), collate_fn=corrupt)), 2)
    assert own.streams[0].ahead() == []
    with pytest.raises(ZeroDivisionError):
        read(own, 1)
    assert read(own, 1) == [3]


def test_nothing_is_read_ahead_of_a_block_that_steers_its_source():
    class Steered:
        def __next__(self):
            return self.length

    own, lengths = process(source := Steered()), itertools.count()

    def take(stream):
        source.length = next(lengths)
        return next(stream)

    read(own, 2, take=take), own.streams[0].ahead()
    assert read(own, 1, take=take) == [2]


def test_a_slice_is_kept_without_its_shard():
    own = process(torch.arange(10**5).split(4))
    own.open(), next(own.streams[0])
    assert own.streams[0].taken()[0].untyped_storage().nbytes() == 32


def test_a_stream_that_only_an_earlier_step_has_read_is_not_passed_over():
    read(own := process(range(SIZE)), 1)
    own.open(), own.close(), own.put_back(), own.borrow(b"", [[5]])
    assert not own.streams[0].was_passed_over


def test_each_item_that_is_read_again_is_declared():
    read(first := process(range(SIZE)), 7)
    sections = []
    later = process(range(SIZE), state=first.counted, rereading=lambda: sections.append(1) or torch.no_grad())  # fmt: skip
    assert read(later, 1) == [7] and len(sections) > 7


def test_a_batch_that_counted_unknown_to_this_process_reopens_nothing():
    seed()
    read(own := process(Order(in_place)), 3)
    wanted = own.streams[0].source.samples[4:]
    own.open(), next(own.streams[0])
    offered = own.close()
    own.put_back(), own.follow(offered)
    assert read(own, SIZE - 4) == wanted


def test_a_bare_loaders_pass_that_was_never_recorded_is_not_taken_for_the_first():
    list(islice(loader := StatefulDataLoader(Order(shuffled)), 3))
    with pytest.raises(RefusalError, match="does not say which pass"):
        process(loader, state=snapshot.pack([loader.state_dict()]), on_pass=print)


@pytest.mark.parametrize("replicas", [2, 3])
def test_a_place_shows_whether_the_data_is_divided_as_before(replicas):
    class Lines(Counts):
        def __next__(self):
            self.at += 1
            return self.at * stride

    stride = 2
    read(first := process(Lines(at=0)), 7)
    stride, later = replicas, process(Lines(at=0), state=first.counted)
    assert later.streams[0].is_divided_as_before() == (replicas == 2)
    assert replicas == 3 or read(later, 2) == [16, 18]


def test_items_that_are_read_ahead_do_not_share_the_sources_buffer():
    buffer = torch.zeros(())
    own = process(Order(lambda own: map(buffer.fill_, own.samples)))
    read(own, 1, take=lambda stream: (next(stream), next(stream))[1])
    own.streams[0].ahead()
    assert read(own, 2) == [2, 3]


def test_a_generator_that_is_tracked_beside_its_stream_does_not_draw_an_item_twice():
    def make(state=b""):
        rng = torch.Generator().manual_seed(0)
        source = Order(lambda _: (torch.randint(10**9, (), generator=rng) for _ in range(SIZE)))
        (own := Own([Stream(source, None, 0), rng])).load(state)
        return own

    own = make()
    own.open(), next(own.streams[0]), own.close(), own.put_back()
    assert read(own, 3) + read(make(own.counted), 3) == list(make().streams[0].source)[:6]


def test_an_item_that_would_lose_its_class_is_not_lent():
    item = torch.zeros(1).as_subclass(type("Image", (torch.Tensor,), {}))
    with pytest.raises(ValueError, match="would lose its class"):
        Inputs(0, Randomness.now(), b"", [[item]]).pack()


def test_a_pass_that_format_4_began_ends_in_the_order_that_it_had():
    torch.manual_seed(xxhash.xxh32_intdigest(b"(7, 2, 0)"))
    wanted = list(map(int, loader := data.DataLoader(range(SIZE), shuffle=True)))
    place = {"seed": 7, "number": 2, "read": 5, "skip": 5}
    later = process(loader, state=snapshot.pack([{"the place of a stream": place}]))
    got = read(later, 3) + read(process(loader, state=later.counted), SIZE + 4)
    assert got[:7] == wanted[5:] and sorted(got[7:]) == list(range(SIZE))


def test_a_seed_that_the_first_block_sets_reaches_its_stream():
    def of_replica(replica):
        seed()
        own = process(Order(lambda _: torch.randperm(SIZE)))
        return read(own, SIZE, take=lambda stream: torch.manual_seed(replica) and next(stream))

    assert of_replica(0) != of_replica(1)


def test_a_resume_does_not_set_back_a_generator_that_is_tracked():
    def noise(state=b""):
        (source := Order(shuffled)).rng = torch.Generator().manual_seed(0)
        (own := Own([Stream(source, None, 0), source.rng])).load(state)
        while True:
            own.open()
            drawn = torch.rand((), generator=source.rng).item()
            next(own.streams[0]), own.close(), own.count()
            yield drawn, own.counted

    (_, state), *wanted = islice(noise(), 4)
    assert [each for each, _ in islice(noise(state), 3)] == [each for each, _ in wanted]


def test_replicas_whose_collate_reads_their_own_rows_do_not_read_the_same_data():
    def digest(first):
        order = data.DistributedSampler(range(SIZE), 1, 0)
        own = process(
            data.DataLoader(range(SIZE), sampler=order, collate_fn=lambda at: first + at[0])
        )
        own.open(), next(own.streams[0])
        return SameItems(own, 1).digest(asked_for_batch=False)

    assert digest(0) == digest(0) != digest(50)


class Crops(data.Dataset):
    def __init__(self):
        self.cursor = 0

    def __len__(self):
        return 3

    def __getitem__(self, _):
        self.cursor += 1
        return 0, torch.full([8], self.cursor - 1.0)


class Pairs:
    def __init__(self, stride=1.0):
        self.unlabelled = (torch.full([8], each) for each in itertools.count(0.0, stride))

    def __iter__(self):
        return zip(range(3), self.unlabelled, strict=False)


def unlabelled(stream):
    return next(stream)[1][0]


@pytest.mark.parametrize(
    "make",
    [
        Pairs,
        lambda: data.DataLoader(Crops(), None),
        lambda: data.DataLoader(Crops(), None, num_workers=1, persistent_workers=True),
    ],
)
def test_a_source_that_carries_a_place_from_pass_to_pass_goes_on_from_there(make):
    state, items = b"", []
    for steps in (4, 5, 4):
        items += read(own := process(make(), state=state), steps, take=unlabelled)
        state, own = own.counted, None
    assert items == list(range(13))


def test_a_setting_that_is_back_as_it_was_at_first_is_no_such_place():
    class Levelled(Crops):
        def __getitem__(self, at):
            return at, torch.full([8], float(self.cursor))

    read(own := process(data.DataLoader(source := Levelled(), None)), 3, take=unlabelled)
    source.cursor = 1
    read(own, 2, take=unlabelled)
    later = process(data.DataLoader(Levelled(), None), state=own.counted)
    assert read(later, 1, take=lambda each: next(each)[0]) == [2]


def test_it_is_refused_if_its_earlier_passes_lead_elsewhere():
    read(own := process(Pairs()), 5, take=unlabelled)
    with pytest.raises(RefusalError, match="not those that the job has trained on"):
        read(process(Pairs(stride=2.0), state=own.counted), 1, take=unlabelled)


def test_so_does_one_whose_items_have_noise():
    def make():
        pairs = Pairs()
        pairs.unlabelled = (each + torch.rand(8) / 2 for each in pairs.unlabelled)
        return pairs

    read(own := process(make()), 5, take=unlabelled)
    assert read(process(make(), state=own.counted), 1, take=unlabelled) == [5]


@pytest.mark.filterwarnings("ignore:reading changes the data set")
def test_so_does_one_whose_noisy_items_come_from_workers_that_persist():
    class Noisy(Crops):
        def __getitem__(self, at):
            return 0, super().__getitem__(at)[1] + torch.rand(8) / 2

    read(own := process(data.DataLoader(Noisy(), None, **KEPT)), 5, take=unlabelled)
    later = process(data.DataLoader(Noisy(), None, **KEPT), state=own.counted)
    assert read(later, 1, take=unlabelled) == [5]


@pytest.mark.parametrize("kind", [data.DataLoader, StatefulDataLoader])
@pytest.mark.parametrize(("steps", "looks"), [(2, 9), (4, 1)])
def test_the_script_may_read_a_streams_loader_whose_workers_persist(kind, steps, looks):
    own = process(loader := kind(range(4), num_workers=1, persistent_workers=True))
    items = []
    for _ in range(2):
        items += read(own, steps)
        assert [*map(int, islice(loader, looks))] == [0, 1, 2, 3][:looks]
    assert items + read(own, 12 - 2 * steps) == [0, 1, 2, 3] * 3


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_later_stages_stream_shuffles_alike_in_replicas_that_are_seeded_alike(is_replaced):
    def order(replica):
        seed(of_python=0 if is_replaced else replica)
        read(own := process(range(SIZE), Order(shuffled)), 2)
        seed(of_python=7), is_replaced and random.random()
        if is_replaced and replica:
            own = process(range(SIZE), Order(shuffled), state=own.counted)
        return read(own, SIZE, stream=1)

    assert order(0) == order(1)


def test_so_it_does_if_each_block_seeds_them_apart():
    def order(replica):
        def take(stream):
            return random.seed(replica) or next(stream)

        seed(), read(own := process(range(SIZE), Order(shuffled)), 1, take=take)
        return read(own, SIZE, stream=1, take=take)

    assert order(0) == order(1)


def test_an_item_that_did_not_count_is_made_again_under_the_next_phases_settings():
    class Shifted(Crops):
        def __getitem__(self, at):
            return self.cursor + at

    own = process(data.DataLoader(source := Shifted()))
    own.open(), next(own.streams[0]), next(own.streams[0]), own.close(), own.put_back()
    source.cursor = 10
    assert not own.streams[0].holds_stale_items and read(own, 3) == [10, 11, 12]


@pytest.mark.parametrize("workers", [0, 1])
def test_one_that_cannot_be_made_twice_is_known_to_be_stale(workers):
    own = process(data.DataLoader(source := Order(lambda own: own.samples), num_workers=workers))
    own.open(), next(own.streams[0]), own.close(), own.put_back()
    assert not own.streams[0].holds_stale_items
    source.passes = 10
    assert own.streams[0].holds_stale_items


@pytest.mark.parametrize(("level", "fetches"), [(0, 2), (10, 4)])
def test_so_it_is_if_a_later_block_sets_them_otherwise(level, fetches):
    class Levelled(Crops):
        def __getitem__(self, at):
            return fetched.append(at) or self.cursor + at

    def attempt(level, items):
        own.open()
        source.cursor = level
        taken = [*map(int, islice(own.streams[0], items))]
        source.cursor = -1
        own.close(), own.put_back()
        return taken

    own, fetched = process(data.DataLoader(source := Levelled())), []
    attempt(0, 2), attempt(level, 0)
    assert (attempt(level, 2), len(fetched)) == ([level, level + 1], fetches)


def test_a_list_that_only_the_data_sets_code_names_is_resumed_in_its_order():
    def resumed(state=b""):
        class Rows(Crops):
            def __getitem__(self, at):
                return rows[at]

        rows, _ = list(range(SIZE)), seed()
        return process(data.DataLoader(Rows()), state=state, on_pass=lambda _: random.shuffle(rows))

    read(own := resumed(), SIZE + 2)
    assert read(resumed(own.counted), 5) == read(own, 5)


def test_a_count_in_such_a_list_is_no_shuffle():
    class Counting(Crops):
        def __getitem__(self, at):
            reads[0] += 1
            return at

    reads = [0]
    read(own := process(data.DataLoader(Counting())), SIZE + 1)
    read(process(data.DataLoader(Counting()), state=own.counted), 1)
    assert reads == [SIZE + 1 + 2]


def test_an_unchecked_stream_whose_sampler_shuffles_in_place_is_too():
    def resumed(state=b""):
        order, _ = Order(lambda own: random.shuffle(own.samples) or own.samples), seed()
        loader = StatefulDataLoader(range(SIZE), sampler=order)
        return process(loader, state=state, is_checked=False)

    read(own := resumed(), SIZE + 2)
    assert read(resumed(own.counted), 5) == read(own, 5)


def test_a_look_at_its_loader_does_not_move_an_unchecked_streams_place():
    read(own := process(loader := StatefulDataLoader(range(SIZE)), is_checked=False), 3)
    next(iter(loader)), read(own, 2)
    again = process(StatefulDataLoader(range(SIZE)), state=own.counted, is_checked=False)
    assert read(again, 2) == [5, 6]


def test_a_pass_that_has_ended_need_not_be_read_alike_again():
    def resumed(weights, state=b""):
        order, _ = data.WeightedRandomSampler(weights, 4), seed()
        return process(data.DataLoader(range(2), sampler=order), state=state)

    read(own := resumed([1, 0]), 3)
    with pytest.raises(RefusalError, match="not those that the job has trained on"):
        read(resumed([0, 1], own.counted), 1)
    read(own, 1)
    assert read(resumed([0, 1], own.counted), 5) == [1] * 5


@pytest.mark.parametrize("form", [data.DataLoader, StatefulDataLoader])
@pytest.mark.parametrize("before", [3, SIZE, 2 * SIZE])
def test_rows_that_the_script_has_shuffled_are_refused_in_a_new_process(form, before):
    read(own := process(form(rows := list(range(SIZE)))), before)
    rows.reverse(), read(own, 6)
    with pytest.raises(RefusalError, match="not those that the job has trained on"):
        read(process(form(list(range(SIZE))), state=own.counted), 1)


def test_not_if_it_has_shuffled_them_alike_between_two_passes():
    read(own := process(data.DataLoader(rows := list(range(SIZE)))), SIZE)
    rows.reverse(), read(own, 2)
    assert read(process(data.DataLoader(rows[:]), state=own.counted), 2) == read(own, 2)


class Augmented(Crops):
    """Its noise cannot be repeated, and it counts its reads."""

    level = 0

    def __getitem__(self, at):
        self.cursor += 1
        return at, torch.full([], self.level + random.SystemRandom().random())


@pytest.mark.parametrize("form", [data.DataLoader, StatefulDataLoader])
def test_neither_noise_nor_a_count_nor_a_curriculum_is_refused(form):
    read(own := process(form(source := Augmented())), 4, take=unlabelled)
    source.level = 1
    read(own, 4, take=unlabelled)
    (again := Augmented()).level = 2
    assert read(process(form(again), state=own.counted), 1, take=lambda s: next(s)[0]) == [2]


def test_a_load_does_not_skip_the_reads_that_move_a_data_set():
    class Long(Crops):
        def __len__(self):
            return SIZE

    read(own := process(StatefulDataLoader(Long(), None)), 9, take=unlabelled)
    later = process(StatefulDataLoader(Long(), None), state=own.counted)
    assert read(later, 1, take=unlabelled) == [9]


def test_an_item_may_be_a_dict_whose_keys_are_attributes():
    class Batch(dict):
        __getattr__ = dict.__getitem__

    assert read(process([Batch(at=7)]), 1, take=lambda stream: next(stream).at) == [7]


def test_a_search_of_the_heap_lets_another_thread_fill_its_tuples():
    def fill():
        while not is_done.is_set():
            tuple(sum(range(300)) for _ in range(25))

    is_done = threading.Event()
    with ThreadPoolExecutor() as pool:
        filling = pool.submit(fill)
        for _ in range(5):
            heap.instances_of(itertools.chain)
        is_done.set()
    assert filling.exception() is None


def test_columns_that_are_shuffled_in_a_dict_are_resumed_in_their_order():
    class Table(Crops):
        def __getitem__(self, at):
            return self.columns["id"][at]

        def shuffle(self, _):
            random.shuffle(self.columns["id"])

    def resumed(state=b""):
        (table := Table()).columns = {"id": list(range(SIZE))}
        seed()
        return process(data.DataLoader(table), state=state, on_pass=table.shuffle)

    read(own := resumed(), 4)
    assert read(resumed(own.counted), 5) == read(own, 5)


def test_the_same_items_are_noticed_beside_a_generator_of_noise():
    (own := Own([Stream(range(SIZE), None, 0), torch.Generator()])).load(b"")
    own.open(), next(own.streams[0])
    assert SameItems(own, 1).digest(asked_for_batch=False)
