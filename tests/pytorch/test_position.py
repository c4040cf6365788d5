"""What a rank says of its own speed, which is held against its twins'."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.torch.transport.position import Position


@pytest.mark.parametrize("batches", [1, 2, 3])
def test_equal_hosts_say_the_same_whatever_their_shares(batches):
    now = SimpleNamespace(s=0.0)

    def move():
        position._take(SimpleNamespace(raised_at_s=None, pending=(), moved_at_s=now.s))

    publisher = SimpleNamespace(client=None, tracker=SimpleNamespace(move=move), hand_over=slice)
    driver = SimpleNamespace(replica=0, topology=SimpleNamespace(ranks_of=int))
    position = Position(publisher, driver, nullcontext())
    position.publish = dict
    position.begin_passes(load=batches / 2)
    now.s += 6.0  # once in a step
    for _ in range(batches):
        position.begin_batches()
        now.s += 2.0
    position.end_passes()
    assert position._said["attempt_s"] == 10.0
