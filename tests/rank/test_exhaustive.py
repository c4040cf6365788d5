"""The step driver passes its exhaustive model, and the model catches each planted bug."""

import pytest
from msgspec.structs import replace

from firstfault.rank import seats, shares
from firstfault.rank.driver import core, regroup
from firstfault.rank.driver.effects import More
from firstfault.rank.driver.redeal import Redeal
from firstfault.rank.driver.regroup import NOWHERE
from firstfault.rank.driver.script import Script
from firstfault.rank.driver.state import Sum
from firstfault.rank.driver.stepping import Stepping
from firstfault.rank.driver.tree import Reduction
from firstfault.rank.driver.vote import EMPTY
from firstfault.rank.fence import Fence
from tests.rank.exhaustive import Model, Violation

REJOIN = ["restart", "admit"]


def explored(*size, **options):
    model = Model(*size, **options)
    model.explore()
    return model.reached


@pytest.mark.parametrize("scratch", [False, True], ids=["loaded", "from scratch"])
def test_no_schedule_with_one_change_forks_repeats_a_pass_or_gets_stuck(scratch):
    reached = explored(2, 1, 2, 1, scratch=scratch)
    assert {"decided in a regroup", "reduced a kept gradient again", "forged"} <= reached


@pytest.mark.parametrize(
    ("size", "rare"),
    [((2, 1, 1, 2), "copied"), ((3, 1, 1, 1), "forged"), ((2, 2, 1, 1), "decided while out")],
    ids=str,
)
def test_nor_does_any_with_more_changes_replicas_or_stages(size, rare):
    assert {"decided in a regroup", rare} <= explored(*size)


@pytest.mark.parametrize("gather", [False, True], ids=["leaving", "gathering"])
def test_every_schedule_of_a_rejoin(gather):
    assert {"copied", "began again"} <= explored(2, 1, 2, 2, gather=gather, only=REJOIN)


@pytest.mark.parametrize("gather", [False, True], ids=["leaving", "gathering"])
def test_every_schedule_of_a_regroup_during_a_rejoin(gather):
    changes = [("restart", 1), "admit", "regroup"]
    assert {"stood by", "copied"} <= explored(2, 1, 2, 3, gather=gather, only=changes)


def test_every_schedule_of_coming_back_at_once():
    assert {"copied", "overtaken"} <= explored(2, 1, 1, 2, only=["sit out", "admit at once"])


def test_a_joiner_begins_the_step_again_if_it_is_the_last_replica_left():
    assert "began again" in explored(2, 1, 2, 3, only=[("restart", 1), "admit", "restart"])


@pytest.mark.parametrize("size", [(2, 2, 4, 6), (3, 2, 3, 6)], ids=str)
def test_random_schedules_of_larger_jobs(size):
    model = Model(*size, scratch=True)
    for seed in range(25):
        model.walk(seed)
    assert {"copied", "reduced a kept gradient again"} <= model.reached


@pytest.mark.parametrize("size", [(2, 1, 1, 2), (3, 1, 1, 1)], ids=str)
def test_every_schedule_of_a_held_step(size):
    assert {"repeated", "decided in a regroup"} <= explored(*size, wrong=True)


@pytest.mark.parametrize(("doubt", "rare"), [("wrong", "repeated while out"), ("bare", "left out")])
def test_every_schedule_of_a_step_that_one_stage_holds(doubt, rare):
    assert rare in explored(2, 2, 1, 1, only=["sit out"], **{doubt: True})


@pytest.mark.parametrize("size", [(2, 2, 2, 6), (3, 2, 2, 6)], ids=str)
def test_random_schedules_of_larger_jobs_with_a_held_step(size):
    model = Model(*size, wrong=True)
    for seed in range(25):
        model.walk(seed)
    assert {"repeated", "copied"} <= model.reached


def caught(words, *size, **options):
    with pytest.raises(Violation, match=words):
        explored(*size, **options)


def test_it_forks_without_the_vote(monkeypatch):
    advance = Reduction.advance

    def unvoted(self, *rest):
        return EMPTY if self.op.channel.startswith("vote") else advance(self, *rest)

    monkeypatch.setattr(Reduction, "advance", unvoted)
    caught("fork", 2, 1, 1, 1)


def test_it_forks_when_a_sum_that_all_survivors_hold_is_thrown_away(monkeypatch):
    def by_decisions_alone(claims):
        return max([NOWHERE, *(claim.at for claim in regroup.with_a_say(claims))])

    monkeypatch.setattr(regroup, "decide", by_decisions_alone)
    caught("fork", 2, 1, 1, 1)


def test_it_takes_a_forgery_without_the_fence(monkeypatch):
    monkeypatch.setattr(Fence, "refuse", lambda fence, sender: "")
    caught("forgery", 2, 1, 1, 1)


@pytest.mark.parametrize(
    ("size", "changes"),
    [
        ((3, 1, 1, 3), [("sit out", 2), ("admit", 2), ("restart", 0)]),
        ((2, 1, 2, 3), [("sit out", 0), ("admit at once", 0), ("restart", 1)]),
    ],
    ids=["it has a say", "it says that it trains"],
)
def test_it_forks_when_a_rank_cannot_tell_that_it_has_sat_out(monkeypatch, size, changes):
    explored(*size, only=changes)
    monkeypatch.setattr(core.Driver, "_has_sat_out_since", lambda self, view: False)
    caught("fork", *size, only=changes)


def test_it_gets_stuck_when_a_skipped_view_is_not_rebuilt(monkeypatch):
    monkeypatch.setattr(core, "opening", lambda view: view)
    caught("stuck", 2, 1, 1, 2, only=["sit out", "admit"])


def test_a_stale_gradient_counts_when_a_joiner_does_not_begin_again(monkeypatch):
    def carry_on(self):
        self.state.has_begun = True

    monkeypatch.setattr(Script, "begin_again", carry_on)
    caught("stale gradient", 2, 1, 2, 2, only=REJOIN)


def test_it_gets_stuck_when_a_replica_stands_by_for_a_job_that_has_left_its_loop(monkeypatch):
    monkeypatch.setattr(regroup.Settlement, "is_in_a_loop", True)
    caught("stuck", 2, 1, 1, 2, only=["sit out", "admit at once"])


def test_a_pipeline_breaks_when_a_rank_that_missed_the_word_to_begin_is_never_told(monkeypatch):
    settle = core.settle
    monkeypatch.setattr(core, "settle", lambda claims: replace(settle(claims), attempts={}))
    model = Model(2, 2, 2, 3, only=[("restart", 1), "admit", "regroup"])
    with pytest.raises(Violation, match=r"stuck|parted ways"):
        for seed in range(2000):
            model.walk(seed)


def test_state_is_served_too_soon_when_decided_is_taken_for_applied(monkeypatch):
    advance = Stepping.advance

    def hasty(self, latest):
        state = self._state
        applied, state.applied = state.applied, state.decided.step
        try:
            if self._stale and self.group:
                self._copy(self.group)
        finally:
            state.applied = applied if state.decided.step >= 0 else state.applied
        return advance(self, latest)

    monkeypatch.setattr(Stepping, "advance", hasty)
    caught("not applied", 2, 1, 2, 2, only=REJOIN)


def test_a_pipeline_sticks_when_a_replica_that_sits_out_does_not_settle_its_step(monkeypatch):
    monkeypatch.setattr(regroup, "_script_at", lambda own: NOWHERE)
    caught("stuck", 2, 2, 1, 1, only=["sit out"])


def test_a_survivor_repeats_its_passes_when_a_regroup_drops_its_gradient(monkeypatch):
    follow = Script.follow

    def forgetful(self, settlement, replica):
        follow(self, settlement, replica)
        if self.waits == "offer":
            self.begin_again()

    monkeypatch.setattr(Script, "follow", forgetful)
    caught("repeat its passes", 2, 1, 2, 1)


def test_a_regroup_decides_a_wrong_sum_when_a_rank_that_doubts_it_is_prepared(monkeypatch):
    prepare = Stepping.prepare

    def trusting(self, group, *rest):
        prepare(self, group, *rest)
        self._state.held = Sum(self.routes.view.number, self._tag, group.members, ())

    monkeypatch.setattr(Stepping, "prepare", trusting)
    caught("wrong gradient", 2, 1, 1, 1, wrong=True)


# The replicas, with a standby or none, and the global batch if there is one.
FEATURES = {
    "a shadow": (2, {"standby": 1}, "covered"),
    "a shadow under a global batch": (2, {"standby": 1, "batches": 1}, "covered"),
    "all share": (2, {"standby": 1, "batches": 3}, "dealt anew"),
    "no standby": (2, {"batches": 3}, "dealt anew"),
}


@pytest.mark.parametrize("feature", FEATURES)
def test_no_schedule_trains_a_batch_twice_or_changes_a_step_that_loses_nobody(feature):
    replicas, options, rare = FEATURES[feature]
    rare = "foresaw a deal" if rare == "dealt anew" else rare  # one loss needs no held step
    assert rare in explored(replicas, 1, 2, 1, **options)


@pytest.mark.parametrize("feature", FEATURES)
def test_nor_does_any_in_which_the_original_returns_with_its_old_share(feature):
    replicas, options, rare = FEATURES[feature]
    changes = [("sit out", 0), ("admit at once", 0)]
    assert rare in explored(replicas, 1, 2, 2, only=changes, **options)


def test_nor_any_in_which_more_fail_than_there_are_standbys():
    changes = [("sit out", 0), "sit out"]
    assert "dealt anew" in explored(3, 1, 1, 2, only=changes, standby=1, batches=2)


@pytest.mark.parametrize(
    ("size", "options"),
    [
        ((3, 2, 3, 6), {"standby": 1}),
        ((3, 2, 3, 6), {"standby": 1, "batches": 2}),
        ((3, 2, 3, 6), {"standby": 1, "batches": 4}),
        ((4, 1, 3, 6), {"standby": 2, "batches": 3}),
        ((3, 2, 3, 6), {"standby": 1, "batches": 5}),
    ],
    ids=str,
)
def test_random_schedules_of_larger_jobs_with_standbys(size, options):
    model = Model(*size, **options)
    for seed in range(15):
        model.walk(seed)
    assert {"copied", "whole with one away"} <= model.reached


def test_a_batch_is_trained_twice_when_a_shadow_counts_beside_its_principal(monkeypatch):
    monkeypatch.setattr(seats, "shadows", lambda *_: {})
    caught("trained twice", 2, 1, 1, 1, standby=1)


def test_a_step_is_short_when_no_standby_takes_the_seat(monkeypatch):
    monkeypatch.setattr(seats, "after", lambda job, seated, *_: seated)
    caught("short or long|or none is", 3, 1, 3, 1, standby=1, only=[("sit out", 0)])


def test_a_batch_is_trained_twice_when_a_replica_that_returns_keeps_its_old_share(monkeypatch):
    def trusting(held, total):
        missing = set(range(total)).difference(*held.values())
        return {**held, min(held): held[min(held)] + tuple(sorted(missing))}

    monkeypatch.setattr(shares, "deal", trusting)
    caught("trained twice", 2, 1, 1, 2, batches=2, only=[("sit out", 0), ("admit at once", 0)])


TWICE = [("sit out", 1), "regroup"]


def test_a_replicas_stages_take_a_lost_share_together_whenever_a_regroup_comes():
    assert "foresaw a deal" in explored(2, 2, 1, 1, batches=2, only=TWICE)
    model = Model(2, 2, 2, 2, batches=2, only=TWICE)
    for seed in range(150):
        model.walk(seed)


def test_or_deal_it_with_their_twins_if_one_of_them_declines():
    reached = explored(2, 2, 1, 1, batches=2, declines=True, only=TWICE)
    assert {"foresaw a deal", "dealt anew"} <= reached


def test_they_part_ways_when_each_goes_by_what_it_has_foreseen_alone(monkeypatch):
    def alone(self, view, has_dealt, routes, step):
        self._asked_in = -1
        if has_dealt:
            self._script.redo = More(step)
            self._script.begin_again()

    monkeypatch.setattr(Redeal, "answer", alone)
    caught("parted ways|stuck", 2, 2, 1, 1, batches=2, declines=True, only=TWICE)


@pytest.mark.parametrize(
    ("size", "options"),
    [
        ((2, 2, 3, 2), {"batches": 2, "only": TWICE}),
        ((3, 2, 3, 3), {"batches": 5, "only": ["sit out", "sit out", "admit at once"]}),
        ((3, 2, 3, 2), {"batches": 4, "standby": 1, "only": ["sit out", "regroup"]}),
    ],
    ids=str,
)
def test_random_schedules_with_spare_places(size, options):
    model = Model(*size, room=True, **options)
    for seed in range(25):
        model.walk(seed)
    assert "filled its room" in model.reached


@pytest.mark.parametrize("options", [{"standby": 1}, {"standby": 1, "batches": 2}], ids=str)
def test_a_held_step_with_a_standby(options):
    assert "repeated" in explored(2, 1, 1, 1, wrong=True, **options)
    model = Model(3, 2, 2, 4, wrong=True, **options)
    for seed in range(15):
        model.walk(seed)
