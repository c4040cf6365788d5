"""An offence counts once, and only against its own host."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.recovery.laggards import Laggards
from firstfault.recovery.planner import Planner
from firstfault.recovery.supplies import Supplies
from tests.open_bugs import the_rest_is_an_open_bug
from tests.pool.ledgers import diagnose, refill, to_be_drained
from tests.pool.site import PoolSite
from tests.pool.test_conductor import Pool
from tests.pool.test_probation import HANG, back_after, either
from tests.recovery.test_any_order import hardware_event
from tests.recovery.test_planner import Cluster, verdict

S = 10**9


def lose_power(site, *hosts):
    for host in hosts:
        site.lose_agent(host)
    site.wait(6)
    for host in hosts:
        site.boot(host)
        site.wait(5)
    site.wait(70)


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize(
    ("first", "second", "out"),
    [("23", "23", []), ("2", "23", []), ("23", "2", []), ("23", "3", []), ("2", "2", ["h2"])],
)
def test_hosts_that_lose_power_together_and_boot_one_by_one(first, second, out, elastic):
    site = PoolSite.training(spares=0 if elastic else 2, pp=1, elastic=elastic)
    for outage in (first, second):
        lose_power(site, *(f"h{n}" for n in outage))
        if outage is first and not elastic:
            site.stop()
            site.start()
            site.wait(3)
    assert list(site.state.aside) == out


@pytest.mark.parametrize(("apart_s", "is_shared"), [(0, True), (10, False)])
def test_ports_that_go_down_together_are_one_outage_though_heartbeats_go_on(apart_s, is_shared):
    site = PoolSite.training()
    for host in ("h1", "spare0"):
        site.wait(apart_s)
        site.says[host] = {"unplugged": True}
    site.wait(6)
    del site.says["spare0"]
    site.wait(20)
    assert ("h1" in site._decider._roster.lost_together(site._now_s)) == is_shared


@pytest.mark.parametrize("is_shared", [True, False])
def test_an_outage_is_still_shared_when_its_plan_comes_minutes_later(is_shared):
    site = PoolSite.training(elastic=False)
    site.ask(records.Pause())
    lose_power(site, *["spare0"] * is_shared, "h1")
    site.ask(records.Resume())
    assert site.state.plans[0].closings[0].aside["h1"].counts != is_shared


def test_a_shared_outage_that_passed_excuses_no_later_one():
    cluster, silent = Cluster(spares=4), verdict("h2", trouble="absent")
    cluster.apply(records.Ruling(silent, b"", held="it may resume", accompanied=("h2",)))
    cluster.apply(records.Dismiss((1,)))
    cluster.wall_ns += 600 * S
    cluster.fail(silent)
    assert cluster.state.aside["h2"].counts


def test_a_later_verdict_shows_that_an_outage_was_shared():
    cluster = Cluster(spares=4)
    cluster.fail(verdict("h2", trouble="lost"))
    assert (cluster.state.aside["h2"].counts, cluster.state.strikes) == (True, {"h2": 1})
    cluster.wall_ns += 5 * S
    cluster.fail(verdict("h4", trouble="lost"))
    assert [why.counts for why in cluster.state.aside.values()] == [False, False]
    assert cluster.state.strikes == {}


@pytest.mark.parametrize(("apart_s", "counts"), [(0, False), (30, True)])
def test_sit_outs_date_outages_however_late_their_verdicts_come(apart_s, counts):
    cluster = Cluster(spares=4)
    for replica, host in ((1, "h2"), (2, "h4")):
        cluster.apply(records.SitOut((replica,), "silent", hosts=(host,)))
        cluster.wall_ns += apart_s * S
    for host in ("h2", "h4"):
        cluster.wall_ns += 300 * S
        cluster.fail(verdict(host, trouble="lost"))
    assert [why.counts for why in cluster.state.aside.values()] == [counts] * 2


def test_an_absence_under_an_earlier_format_still_counts():
    cluster, silent = Cluster(spares=0), verdict("h3", trouble="absent")
    plan = cluster.planner({1: silent}).for_failure()
    old = replace(plan.closings[0], aside={"h3": records.Aside("absent", "silent", 1, True)})
    cluster.apply(records.Ruling(silent, b"", replace(plan, closings=(old,))), format=4)
    cluster.apply(records.Return(("h3",)), format=4)
    refill(cluster)
    cluster.fail(silent)
    assert cluster.state.host_state("h3") == "quarantined"


@pytest.mark.parametrize("other", ["failed", "inconclusive", "passed"])
def test_an_ambiguous_second_origin_keeps_no_host_out_that_passes(other):
    cluster = back_after(HANG)
    cluster.fail(either("h2", "h3"))
    assert cluster.state.host_state("h3") == "fenced"
    diagnose(cluster, h2=other, h3="passed")
    cluster.apply(records.End("stopped"))
    assert (cluster.state.host_state("h3"), "h3" in to_be_drained(cluster)) == ("probation", False)


def test_nor_does_an_ambiguous_first_one_but_the_next_two_that_are_its_own_do():
    cluster = back_after(either("h2", "h3"))
    cluster.fail(HANG)
    diagnose(cluster, h3="passed")
    assert cluster.state.host_state("h3") == "probation"
    refill(cluster)
    cluster.fail(HANG)
    assert cluster.state.host_state("h3") == "quarantined"


def test_a_host_that_an_earlier_release_kept_out_in_doubt_is_drained_once_it_fails_a_test():
    cluster = back_after(either("h2", "h3"))
    kept_out = {"h3": records.Aside("quarantined", "again", 1, in_doubt=True)}
    cluster.apply(records.Close((records.Closing(1, "replaced", "", kept_out),)), format=6)
    cluster.apply(records.End("stopped"))
    assert (cluster.state.host_state("h3"), to_be_drained(cluster)) == ("quarantined", [])
    diagnose(cluster, h3="failed")
    assert to_be_drained(cluster) == ["h3"]


class Flapping(Cluster):
    laggards = None

    def apply(self, record, **entry):
        super().apply(record, **entry)
        roster = Roster("c0", 1, 0.0)
        self.laggards = self.laggards or Laggards(self.state, roster, Supplies(self.state, roster))
        self.laggards.apply(records.decode(self.values[-1]))

    def flap(self, *hosts):
        for host in hosts:
            replicas = tuple(self.state.replicas_on([host]))
            self.apply(records.SitOut(replicas, f"{host}: silent", hosts=(host,), upset=host))
        self.wall_ns += 10 * S
        self.heal()


@pytest.mark.parametrize("trouble", ["flaky", "absent", "another job"])
def test_sit_outs_that_have_been_answered_for_count_no_more(trouble):
    cluster = Flapping(spares=2)
    for _ in range(4):
        cluster.flap("h3")
    assert len(cluster.laggards.upsets["h3"]) == 4
    if trouble == "another job":
        cluster.apply(records.Begin(cluster.job))
    else:
        cluster.fail(verdict("h3", trouble=trouble))
    assert cluster.laggards.upsets == {}


def test_nor_do_those_of_hosts_that_went_in_one_moment():
    cluster = Flapping()
    cluster.flap("h3", "h5", "h7")
    assert cluster.laggards.upsets == {}


@pytest.mark.parametrize("has_an_idle_neighbour", [True, False])
def test_spares_behind_a_bad_switch_convict_nobody(has_an_idle_neighbour):
    def outcome(host, test):
        return "failed" if is_bad and test.peer and host[0] != test.peer[0] else "passed"

    pool, is_bad = Pool(outcome, spares=4), True
    plan = pool.planner({1: HANG}).for_failure()
    moves = plan.moves | ({2: "spare1"} if has_an_idle_neighbour else {})
    pool.apply(records.Ruling(HANG, b"", replace(plan, moves=moves)))
    pool.run(10)
    if not has_an_idle_neighbour:  # its own adapter may be the cause, so it waits
        assert pool.state.aside["h3"].standing == "suspect"
        is_bad = False
        pool.run(30)
    assert pool.state.host_state("h3") == "probation"


def test_a_host_that_was_tested_unfenced_and_failed_with_the_spares_waits_for_a_pass():
    def outcome(host, test):
        return "failed" if is_bad and test.peer and "h3" in (host, test.peer) else "passed"

    pool, is_bad = Pool(outcome, spares=4), True
    pool.fail(verdict("h3", sound=True))
    assert not pool.state.aside
    pool.run(10)
    assert "h3" not in pool.state.pool() and to_be_drained(pool) == []
    is_bad = False
    pool.run(30)
    assert "h3" in pool.state.pool()


def test_two_ambiguous_verdicts_that_share_a_sound_host_do_not_keep_it_out():
    cluster = back_after(either("h2", "h3"))
    cluster.fail(either("h3", "h5"))
    diagnose(cluster, h3="passed", h5="passed")
    assert cluster.state.host_state("h3") == "probation"


@pytest.mark.parametrize("ahead_s", [-600, 600])
def test_a_pass_voids_the_link_errors_that_were_posted_before_it_whatever_its_hosts_clock(ahead_s):
    def posted():
        event = hardware_event("h3", cluster.state.slot)
        return replace(event, kind="nvlink_error", wall_ns=1000 * S)

    cluster = Cluster()
    before, passed = posted(), {"h3": records.Conclusion("passed", "")}
    cluster.apply(records.Diagnose(("h3",)))
    cluster.apply(records.Diagnosed(1, passed, links_to_ns={"h3": (1000 + ahead_s) * S}))
    assert (cluster.state.is_void(before), cluster.state.is_void(posted())) == (True, False)


@pytest.mark.parametrize("first", ["absent", "stuck"])
def test_two_verdicts_that_one_plan_closes_are_one_origin(first):
    cluster, both = Cluster(), {1: verdict("h3", trouble=first), 2: verdict("h3", trouble="lost")}
    cluster.apply(records.Ruling(both[1], b"", held="it may resume"))
    cluster.apply(records.Ruling(both[2], b"", cluster.planner(both).for_failure()))
    diagnose(cluster, h3="passed")
    assert cluster.state.host_state("h3") == "probation"


def test_an_outage_that_took_the_coordinator_too_is_not_the_first_hosts_to_boot():
    site = PoolSite.training(spares=0, pp=1)
    lose_power(site, "h2")
    site._hosts.clear()
    site.restart_coordinator()
    site.boot("h2")
    site.wait(4)
    assert (site.state.incidents[1].closing.how, site.drained) == ("confirmed", [])


def test_the_decider_gives_the_shared_suspect_a_place_again_once_it_has_passed():
    site = PoolSite.training(spares=0, pp=1)
    for number, suspects in enumerate([either("h2", "h3"), either("h3", "h5")], 1):
        supply = Supply(wall_ns=site._now().wall_ns)
        plan = Planner(site.state, supply, {number: suspects}).for_failure()
        site.choose(records.Ruling(suspects, b"", plan))
        site.wait(15)
    assert (list(site.state.aside), site.runs("h3"), site.drained) == ([], True, [])
    assert site.outcomes("h3") == ["passed"] * 2


def test_a_host_that_is_in_one_ambiguous_verdict_after_another_is_kept_out_at_last(request):
    cluster = back_after(either("h2", "h3"))
    for other in ("h0", "h4", "h6", "h1", "h5"):
        assert cluster.state.replicas_on(["h3"])
        cluster.fail(either("h3", other))
        diagnose(cluster, h3="passed", **{other: "passed"})
        if "h3" in cluster.state.aside:
            break
        refill(cluster)
    the_rest_is_an_open_bug(request, "ambiguous verdicts are not counted")
    assert "h3" in cluster.state.aside
