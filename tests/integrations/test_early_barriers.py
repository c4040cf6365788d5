"""One rank at a barrier before the trainer is made, with a twin that is played by its mesh."""

from functools import partial
from itertools import count
from math import inf
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.integrations import early_barriers
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank.fence import Sender
from firstfault.rank.progress import Progress
from firstfault.rank.watch.tracker import Tracker
from firstfault.torch.transport.notes import HowFar, Passed

ALLOWED_S = 1800.0


class Twin:
    """It is at the barrier, and misses the first few times that it is told of the release."""

    def __init__(self, rank, missed=0):
        self.sender, self.missed, self.is_released = Sender(rank, 0, 0), missed, rank == 0
        self.told = []
        self.start = self.flush = self.close = lambda: None

    def open(self, _config, _seat, _ranks_per_host, receive):
        self._receive = receive
        return self

    def send(self, _to, message):
        if isinstance(message, HowFar):
            self._receive("twin", Passed(self.sender, (-2, int(self.is_released))))
            return
        self.told.append(message.moment)
        if message.moment == (-2, 1):
            self.is_released, self.missed = self.is_released or not self.missed, self.missed - 1


def meet(monkeypatch, twin, generation=0, ending=None):
    """Returns what the rank has shown its agent. `ending` is what it does before it exits."""
    shown, job = [], Job(hosts=("h0", "h1"), dp=2, ranks_per_host=1)
    start = Progress(0, 0, 0, "loading", (), {}, 0.0, allowed_s=ALLOWED_S)
    publisher = SimpleNamespace(tracker=Tracker(shown.append, float, start), is_handed_over=False)
    at_exit, seat = [], SimpleNamespace(run_dir="", generation=generation)
    for name, value in {
        "publisher": lambda: publisher,
        "read_view": lambda _: View(),
        "read_job": lambda _: job,
        "load_config": str,
        "Assignment": SimpleNamespace(from_environment=lambda: seat),
        "_numbers": count(step=2),
        "atexit": SimpleNamespace(register=at_exit.append),
        "address": lambda _topology, _view, rank: ("twin", rank),
        "sender_of": lambda _: Sender(1 - twin.sender.rank, 0, 0),
        "Mesh": SimpleNamespace(of_rank=twin.open),
        "time": SimpleNamespace(monotonic=partial(next, count(step=0.1)), sleep=float),
    }.items():
        monkeypatch.setattr(early_barriers, name, value, raising=False)
    monkeypatch.setenv(early_barriers.CONFIG_VARIABLE, "")
    early_barriers.barrier()
    if ending:
        ending(publisher)
        for each in at_exit:
            each()
    return shown


@pytest.mark.parametrize("other", [0, 1])
def test_a_rank_that_has_passed_one_still_has_the_time_that_its_start_up_is_allowed(
    monkeypatch, other
):
    shown = meet(monkeypatch, Twin(other))
    assert any(each.pending for each in shown)
    assert {each.state for each in shown} == {"loading"}
    assert (shown[-1].pending, shown[-1].allowed_s) == ((), ALLOWED_S)


@pytest.mark.parametrize(("missed", "is_released"), [(0, True), (3, True), (inf, False)])
def test_the_first_stays_until_a_waiter_has_heard_of_the_release_but_not_for_ever(
    monkeypatch, missed, is_released
):
    meet(monkeypatch, twin := Twin(1, missed))
    assert twin.is_released == is_released


def test_a_waiter_says_that_it_has(monkeypatch):
    meet(monkeypatch, twin := Twin(0))
    assert twin.told[-1] == (-2, 1)


@pytest.mark.parametrize(
    ("generation", "ending", "state"),
    [
        (0, id, "finished"),
        (1, id, "loading"),  # a rank that is started again has work left to do
        (0, lambda publisher: publisher.tracker.crash(), "loading"),
        (0, lambda publisher: setattr(publisher, "is_handed_over", True), "loading"),
    ],
    ids=["exits", "a replacement exits", "raises", "joins"],
)
def test_a_script_that_only_prepares_its_data_has_finished(monkeypatch, generation, ending, state):
    assert meet(monkeypatch, Twin(1), generation, ending)[-1].state == state
