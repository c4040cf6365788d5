"""A request that is refused takes no effect, though a slow round had begun for it."""

import pytest

from firstfault import records
from firstfault.coordinator.decider import drafting
from firstfault.ledger.messages import Accept, Accepted, Prepare
from firstfault.recovery.refusals import Refused, refusal_id
from tests.ledger.test_coordinator_core import Site


class SlowSite(Site):
    lost = ()  # kinds of message

    def _deliver(self, name, to, message):
        if not isinstance(getattr(message, "body", None), self.lost):
            super()._deliver(name, to, message)

    def ask(self, for_s):
        try:
            self.call("c0", "request", records.Pause("why"), "it", "ana")
        except Refused as refusal:
            return refusal
        return self.answer(for_s)

    def answer(self, within_s):
        for _ in range(round(10 * within_s)):
            self.run(0.1)
            if (outcome := self.cores["c0"].outcome("it")) is not None:
                return outcome
        return None


def refuse(*_):
    raise Refused("its only spare is no longer heard")


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("lost", [Prepare, Accept, Accepted])
def test_a_request_whose_grounds_go_during_its_round(monkeypatch, lost, is_repeated):
    site = SlowSite()
    site.lost = lost
    assert site.ask(0.2) is None
    monkeypatch.setattr(drafting, "resolve", refuse)
    answer = site.ask(1) if is_repeated else site.answer(1)
    site.lost = ()
    answer = answer or site.answer(3)
    site.run(3)
    if lost is Prepare:
        assert isinstance(answer, Refused) and site.records("c1") == ["Begin"]
    else:
        assert (answer, site.records("c1")) == (1, ["Begin", "Pause"])


def test_it_is_refused_once_another_value_has_taken_its_slot(monkeypatch):
    site = SlowSite()
    site.lost = Accept
    assert site.ask(0.2) is None
    away, site.lost = site.cores.pop("c0"), ()
    site.call("c1", "request", records.Pause("another"), "other", "bo")
    site.run(3)
    monkeypatch.setattr(drafting, "resolve", refuse)
    site.cores["c0"] = away
    assert isinstance(site.ask(3), Refused)
    assert away.decider.state.requests == {"other": 1}


def test_a_request_that_timed_out_before_any_vote_is_withdrawn():
    site = SlowSite()
    site.lost = Prepare
    assert site.ask(0.2) is None
    site.cores["c0"].cancel("it")
    site.lost = ()
    site.run(3)
    assert site.records("c0") == ["Begin"]


@pytest.mark.parametrize("has_learned", [False, True])
def test_a_late_copy_of_a_request_that_another_coordinator_has_refused_is_refused(has_learned):
    site = SlowSite()
    away = site.cores["c0"] if has_learned else site.cores.pop("c0")
    site.call("c1", "request", records.Note("refused", "why"), refusal_id("it"), "")
    site.run(3)
    site.cores["c0"] = away
    assert isinstance(site.ask(5), Refused)
    assert site.records("c1") == ["Begin", "Note"]
