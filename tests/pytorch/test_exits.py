"""Leaving a loop on purpose is told from failing in it, and an abandoned call lets a rank exit."""

import signal
import subprocess
import sys
from contextlib import suppress

import pytest

pytest.importorskip("torch")

from firstfault.torch.loop.exits import Exits


@pytest.fixture(autouse=True)
def plain_exit(monkeypatch):
    monkeypatch.setattr(sys, "exit", sys.exit)


def by_break(steps):
    for _ in steps():
        break


def by_return(steps):
    for step in steps():
        with suppress(KeyError):
            return step


def through_wrappers(steps):
    def progress_bar(items):
        for item in items:  # noqa: UP028
            yield item

    for _ in enumerate(progress_bar(steps())):
        break


def in_its_own_generator(steps):
    def losses():
        for step in steps():
            yield step
            break

    for _ in losses():
        pass


def by_error(steps):
    for step in steps():
        print(1 / step)


def by_error_through_wrappers(steps):
    for _ in (step for step in steps()):
        raise KeyError


def by_exit(steps):
    for _ in steps():
        sys.exit(1)


def by_exit_0(steps):
    for _ in steps():
        sys.exit(0)


def by_a_signal_handler(steps):
    before = signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0))
    try:
        for _ in steps():
            signal.raise_signal(signal.SIGUSR1)
    finally:
        signal.signal(signal.SIGUSR1, before)


def by_raising_an_exit(steps):
    for _ in steps():
        raise SystemExit("the loss has diverged")


@pytest.mark.parametrize(
    ("leave", "on_purpose"),
    [
        *((leave, True) for leave in (by_break, by_return, through_wrappers, by_exit_0)),
        (in_its_own_generator, True),
        *((leave, False) for leave in (by_error, by_error_through_wrappers, by_exit)),
        (by_raising_an_exit, False),
        (by_a_signal_handler, False),
    ],
)
def test_only_break_return_and_exit_0_are_known_to_be_on_purpose(leave, on_purpose):
    seen, exits = [], Exits()

    def steps():
        try:
            yield from range(3)
        except GeneratorExit:
            seen.append(exits.is_leaving_on_purpose())
            raise

    with suppress(BaseException):
        leave(steps)
    assert seen == [on_purpose]


# Rank 1 never joins the call, and closes its connections only as the interpreter shuts down.
ABANDONED_CALL = """
import queue, sys, threading, time, torch
from functools import partial
from types import SimpleNamespace as Stub
from firstfault.torch.transport.copying import Sockets
from firstfault.torch.transport.trees import Trees
from firstfault.torch.transport.groups import Group, end_threads

cards, formed = queue.Queue(), threading.Event()
listener = Stub(introduce=lambda _, card: cards.put(card), formed=lambda _: formed.set())
group = Group(1, [0, 1], 0, partial(Trees, "127.0.0.1"), listener)

def exchange(card):
    group.connect({1: card})
    return [cards.get()]

class Peer:
    def __del__(self, sleep=time.sleep):
        self.links.close()
        sleep(0.5)

peer = Peer()
peer.links = Sockets()
peer.group = Trees("127.0.0.1", exchange, 1, 2, peer.links)
sys.modules["peer"] = peer
del peer
formed.wait()
for _ in range(5):
    group.reduce(torch.ones(4))
group.abort()
end_threads([group])
assert not group.thread.is_alive()
"""


def test_a_rank_with_an_abandoned_call_exits_cleanly():
    ended = subprocess.run([sys.executable, "-c", ABANDONED_CALL], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def named_break(steps, seen):
    named = enumerate(steps)
    for count, _ in named:
        for _ in iter(lambda: 1, 1):
            pass
        if count == 1:
            break
    seen.append("next line")


def named_return(steps, seen):
    seen.append(steps)
    for _ in steps:
        return


def named_error(steps, seen):
    with suppress(KeyError):
        for _ in steps:
            raise KeyError
    seen.append("next line")


def named_and_cut_short(steps, seen):
    for _ in zip(range(2), steps, strict=False):
        pass
    seen.append("next line")


def followed(exits, seen):
    for _ in range(3):
        exits.follow_for(lambda: seen.append("left"))
        yield
        exits.forget_for()


@pytest.mark.skipif(sys.gettrace(), reason="a debugger, or coverage, is tracing")
@pytest.mark.parametrize(
    ("leave", "wanted"),
    [
        (named_break, ["left", "next line"]),
        (named_return, ["left"]),
        (named_error, ["next line"]),
        (named_and_cut_short, ["next line"]),
    ],
)
def test_a_break_is_seen_before_the_next_line_though_the_iterator_has_a_name(leave, wanted):
    seen = []
    leave(followed(Exits(), seen), seen)
    assert [each for each in seen if isinstance(each, str)] == wanted and not sys.gettrace()


@pytest.mark.skipif(sys.gettrace(), reason="a debugger, or coverage, is tracing")
@pytest.mark.parametrize("status", [0, None, 1, "why"])
def test_an_exit_that_is_raised_between_steps_shows_its_status(status):
    exits = Exits()
    with suppress(SystemExit):
        for _ in followed(exits, []):
            raise SystemExit(status)
    assert exits.is_exiting_well == (not status)
