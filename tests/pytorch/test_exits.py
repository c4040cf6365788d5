"""Leaving a loop on purpose is told from failing in it, and an abandoned call lets a rank exit."""

import subprocess
import sys
from contextlib import suppress

import pytest

pytest.importorskip("torch")

from firstfault.torch.exits import loop_was_left_on_purpose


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


def by_error(steps):
    for step in steps():
        print(1 / step)


def by_error_through_wrappers(steps):
    for _ in (step for step in steps()):
        raise KeyError


def by_exit(steps):
    for _ in steps():
        sys.exit(1)


@pytest.mark.parametrize(
    ("leave", "on_purpose"),
    [
        *((leave, True) for leave in (by_break, by_return, through_wrappers)),
        *((leave, False) for leave in (by_error, by_error_through_wrappers, by_exit)),
    ],
)
def test_only_break_and_return_are_known_to_be_on_purpose(leave, on_purpose):
    seen = []

    def steps():
        try:
            yield from range(3)
        except GeneratorExit:
            seen.append(loop_was_left_on_purpose())
            raise

    with suppress(BaseException):
        leave(steps)
    assert seen == [on_purpose]


# Rank 1 never joins the call, and closes its connections only as the interpreter shuts down.
ABANDONED_CALL = """
import sys, threading, time, torch, torch.distributed as dist
from contextlib import nullcontext
from types import SimpleNamespace as Stub
from firstfault.torch.lanes import Lane, Lanes

store, view = dist.HashStore(), Stub(view=Stub(regroup=0))
Lane._connect = lambda lane, _: dist.ProcessGroupGloo(store, 0, 2)
lanes = Lanes(Stub(
    changed=threading.Condition(), acting=lambda: nullcontext(view),
    note_begun=lambda _: None, enqueue=lambda *_: None,
))
lane, began = lanes.get("dp@0,1", [0, 1]), threading.Event()

class Peer:
    def __del__(self, sleep=time.sleep):
        del self.group
        sleep(0.5)

peer = Peer()
peer.group = dist.ProcessGroupGloo(store, 1, 2)
sys.modules["peer"] = peer
del peer
lane.submit("all_reduce", lambda gloo: (gloo.allreduce([torch.ones(4)]), began.set())[0])
began.wait()
lanes.close()
lanes.end_threads()
assert not lane.thread.is_alive()
"""


def test_a_rank_with_an_abandoned_call_exits_cleanly():
    ended = subprocess.run([sys.executable, "-c", ABANDONED_CALL], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr
