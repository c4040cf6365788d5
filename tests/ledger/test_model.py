"""The exhaustive and the random search find nothing in the ledger, and find each planted bug."""

import pytest

from firstfault.ledger.memory import MemberMemory
from tests.ledger import model, planted
from tests.ledger.chaos import Chaos
from tests.ledger.cluster import Contradiction
from tests.ledger.excusals import Walk
from tests.ledger.model import EXCUSING, MISSING, SMALL, TRIMMING, check


@pytest.mark.parametrize("title", SMALL)
def test_no_order_of_events_gives_a_contradiction(title):
    result = check(SMALL[title])
    assert result.trace is None, "\n".join(result.trace)
    winners = {history[0] for history in result.decided if history}
    assert len(winners) >= 2, "a world in which only one value can win proves nothing"


@pytest.mark.parametrize(
    ("bug", "title"),
    [
        (planted.TrustsItsDisk, "the shared voter loses its disk"),
        (planted.RepliesBeforeSync, "a lone member loses power"),
        (planted.NoCrashVector, "the shared voter's disk is old, and own votes lag"),
    ],
)
def test_the_exhaustive_search_catches(bug, title):
    assert check(SMALL[title], bug).trace


@pytest.mark.parametrize("title", TRIMMING)
def test_no_trim_or_repair_after_a_recover_gives_a_contradiction(title):
    result = check(world := TRIMMING[title])
    assert result.trace is None, "\n".join(result.trace)
    assert len({history for history in result.decided if len(history) == world.slots}) >= 2


@pytest.mark.parametrize("title", list(TRIMMING)[:3])
def test_the_exhaustive_search_catches_a_start_that_trusts_its_log_alone(title, monkeypatch):
    monkeypatch.setattr(model, "MemberMemory", lambda *given: MemberMemory(*given[:5]))
    assert check(TRIMMING[title]).trace


@pytest.mark.parametrize("size", [3, 5])
def test_random_faults_give_no_contradiction_and_the_ledger_recovers(size):
    runs = [Chaos(size, seed) for seed in range(60)]
    assert sum(len(chaos.run().decided) for chaos in runs) > 60 * 2 * size
    assert sum(chaos.restarts for chaos in runs) > 60 * 10


@pytest.mark.parametrize(
    "bug", [planted.TrustsItsDisk, planted.RepliesBeforeSync, planted.NoCrashVector]
)
def test_the_random_search_catches(bug):
    with pytest.raises(Contradiction):
        for seed in range(300):
            Chaos(5, seed, bug).run()


@pytest.mark.parametrize("title", list(EXCUSING)[:3])
def test_catching_up_past_an_excusal_loses_nothing_unless_the_cover_was_not_earned(title):
    assert check(EXCUSING[title]).trace is None
    assert check(EXCUSING[title], planted.CoversWithoutCopying).trace


@pytest.mark.parametrize(
    ("bug", "title"),
    [
        (planted.ExcusesOnAnyPing, "two wake from a pause, and the third has died"),
        (
            planted.IgnoresAllThatTheExcusedSay,
            "two miss each other, and the third agrees with both",
        ),
    ],
)
def test_two_that_miss_each_other_never_wait_for_no_reason(bug, title):
    assert check(MISSING[title]).trace is None
    assert check(MISSING[title], bug).trace


def test_a_decision_still_needs_a_majority_of_all_after_an_excusal():
    world = EXCUSING["a value, an excusal and a lost disk"]
    assert check(world, planted.CountsTheExcusedAsVoting).trace


@pytest.mark.parametrize("size", [3, 5])
def test_no_walk_through_excusals_and_lost_disks_loses_a_batch(size):
    assert sum(Walk(size, seed).run().shortcuts for seed in range(200)) > 20


@pytest.mark.parametrize(
    "bug",
    [
        planted.CoversWithoutCopying,
        planted.CoversAfterItsReturn,
        planted.CountsEveryCover,
        planted.CopiesAllAtAnyMoments,
        planted.NoCrashVector,
    ],
)
def test_the_walks_catch(bug):
    with pytest.raises(Contradiction):
        for seed in range(1000):
            Walk(5, seed, bug).run()
