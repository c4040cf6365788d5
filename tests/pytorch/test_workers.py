"""What reading changes in a loader's workers is brought about again in a new process."""

import itertools
import multiprocessing

import pytest

pytest.importorskip("torchdata")

import torch
from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader

from tests.pytorch.test_orders import no_workers_left, process, read, unlabelled  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:reading changes the data set")
SIZE = 8


class Noisy(data.Dataset):
    """Its indices say nothing of its items, and those never repeat."""

    def __init__(self, place):
        self.place, self.cursor, self.handle = place, 0, None

    def __len__(self):
        return SIZE

    def __getitem__(self, at):
        return 0, self.place(self, at) + torch.rand(8) / 2


def by_a_cursor(own, _):
    own.cursor += 1
    return own.cursor - 1


def by_a_lazy_iterator(own, _):
    own.handle = own.handle or (each for each in itertools.count())
    return next(own.handle)


def by_its_last_item(own, at):
    first, own.cursor = own.cursor, own.cursor + SIZE * (at == SIZE - 1)
    return first + at


def loader(place, kind=data.DataLoader, **options):
    return kind(Noisy(place), None, **{"num_workers": 1, "persistent_workers": True} | options)


def through_restarts(make, lengths):
    state, items = b"", []
    for steps in lengths:
        items += read(own := process(make(), state=state), steps, take=unlabelled)
        state, own = own.counted, None
    return items


@pytest.mark.parametrize("kind", [data.DataLoader, StatefulDataLoader])
@pytest.mark.parametrize("place", [by_a_cursor, by_a_lazy_iterator, by_its_last_item])
def test_noisy_items_go_on_from_the_place_that_workers_have_carried(kind, place):
    assert through_restarts(lambda: loader(place, kind), (6, 3, 7, 6, 4)) == list(range(26))


def test_so_they_do_in_each_of_several_workers():
    items = through_restarts(lambda: loader(by_a_cursor, num_workers=2), (9, 10, 3))
    assert items == [each // 2 for each in range(22)]


def test_so_they_do_if_the_script_had_started_those_workers():
    def make():
        next(iter(made := loader(by_a_cursor)))
        return made

    assert through_restarts(make, (10, 3)) == list(range(13))


def test_a_loaders_state_is_passed_over_if_its_workers_move_within_a_pass():
    def make():
        return loader(by_a_cursor, StatefulDataLoader, persistent_workers=False)

    assert through_restarts(make, (6, 2)) == list(range(8))


def test_a_worker_that_is_spawned_is_looked_into_and_runs_the_scripts_own_start():
    made = loader(by_a_cursor, multiprocessing_context="spawn", worker_init_fn=start_at_100)
    own = process(made)
    assert read(own, 9, take=unlabelled) == list(range(100, 109))
    later = process(loader(by_a_cursor, worker_init_fn=start_at_100), state=own.counted)
    assert (read(later, 1, take=unlabelled), made.worker_init_fn) == ([109], start_at_100)


def start_at_100(_):
    data.get_worker_info().dataset.cursor = 100


@pytest.mark.parametrize(("opens", "passes"), [(lambda _: 0, 1), (lambda at: at // 4, 3)])
def test_augmentation_beside_lazy_handles_costs_only_the_passes_that_opened_those(opens, passes):
    """With a second handle it tries its own pass, and then reads the first and its own again."""
    fetches = multiprocessing.RawValue("q")

    def place(own, at):
        fetches.value += 1
        own.handle = (own.handle or {}) | {opens(at): "open"}
        return at

    read(own := process(loader(place)), 6 * SIZE, take=unlabelled)
    state, own, fetches.value = own.counted, None, 0
    assert read(process(loader(place), state=state), 1, take=unlabelled) == [0]
    assert passes * SIZE < fetches.value < (passes + 1) * SIZE
