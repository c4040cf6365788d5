"""The step protocol passes its exhaustive model, and the model catches each planted bug."""

import pytest
from msgspec.structs import replace

from firstfault.rank import agreement, protocol
from firstfault.rank.agreement import Mark
from firstfault.rank.fence import Fence
from firstfault.rank.protocol import StepProtocol
from tests.rank.exhaustive import Model, Violation


@pytest.mark.parametrize("size", [(2, 1, 2, 2), (3, 1, 1, 1), (2, 2, 1, 1)], ids=str)
def test_no_schedule_forks_or_gets_stuck(size):
    model = Model(*size)
    model.explore()
    assert {"applied in a regroup", "discarded a buffer", "forged"} <= model.reached


def test_three_changes_reach_every_way_of_rejoining():
    model = Model(replicas=2, stages=1, steps=1, changes=3)
    model.explore()
    assert {"joined", "caught up after a regroup", "lost its say"} <= model.reached


def test_it_forks_without_the_vote():
    with pytest.raises(Violation, match="fork"):
        Model(2, 1, 1, 1, votes=False).explore()


def test_it_forks_when_steps_are_compared_without_tags(monkeypatch):
    settle, open_view = agreement.settle, StepProtocol.open

    def by_step_alone(core, claims):
        mark = settle({replace(claim, held=min(claim.held, 0)) for claim in claims})
        monkeypatch.setattr(protocol, "settle", lambda _: mark and Mark(mark.step, core.held))
        return open_view(core, claims)

    monkeypatch.setattr(StepProtocol, "open", by_step_alone)
    with pytest.raises(Violation, match="fork"):
        Model(1, 2, 1, 2).explore()


def test_it_takes_a_forgery_without_the_fence(monkeypatch):
    monkeypatch.setattr(Fence, "refuse", lambda fence, sender: "")
    with pytest.raises(Violation, match="forgery"):
        Model(2, 1, 1, 2).explore()


def test_it_forks_when_a_rank_that_missed_its_own_sitting_out_has_a_say(monkeypatch):
    monkeypatch.setattr(agreement, "with_a_say", list)
    monkeypatch.setattr(protocol, "with_a_say", list)
    with pytest.raises(Violation, match="fork"):
        Model(3, 1, 1, 3, only=["sit out", "admit", "restart"]).explore()


def test_it_gets_stuck_when_a_skipped_view_is_not_rebuilt(monkeypatch):
    monkeypatch.setattr(protocol, "opening", lambda view: view)
    with pytest.raises(Violation, match="stuck"):
        Model(2, 1, 1, 2).explore()
