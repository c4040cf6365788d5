"""Which hosts are tested together, by one coordinator whose hosts answer at once."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.effects import Now
from firstfault.evidence.positions import Probe
from firstfault.job import diagnosis as job
from firstfault.job.spec import Policy
from firstfault.observe.roster import Roster
from firstfault.recovery import pickles
from firstfault.recovery.returns import Diagnosing
from firstfault.recovery.supplies import Supplies
from firstfault.wire.messages import Duty, Heartbeat
from tests.recovery.test_planner import Cluster, verdict


class Pool(Cluster):
    """Its first host trains, and reaches every other."""

    def __init__(self, outcome=lambda host, test: "passed", **shape):
        super().__init__(policy=Policy(swap="root", **shape.pop("policy", {})), **shape)
        self.outcome, self.now_s, self.orders = outcome, 0.0, []
        self.told, self.unheard, self.stuck = dict.fromkeys(self.state.known, ()), set(), set()
        self.cut, self.without_orders = set(), set()
        self.take_over()

    def take_over(self, coordinators=1):
        self.state = state = pickles.load(pickles.dump(self.state))
        self.roster = Roster("c0", coordinators, self.now_s)
        self.diagnosing = Diagnosing(state, self.roster, Supplies(state, self.roster))

    def run(self, for_s, every_s=0.25):
        for _ in range(round(for_s / every_s)):
            self.now_s += every_s
            for host in self.told.keys() - self.unheard:
                self.roster.hear(host, self._beat(host), 0, self.now_s)
            for send in self.diagnosing.look(self.now_s):
                self._test(send.to, send.message.test)
            if record := self.diagnosing.next_record(Now(self.now_s, 0)):
                self.apply(record)
                self.orders += [record] if isinstance(record, records.Diagnose) else []

    def _beat(self, host):
        runs = host in self.state.places or host in self.stuck
        probes = tuple(map(self._probe, self.told)) if host == "h0" else ()
        duties = (Duty(0, 0, "training", 0, 5),) if runs else ()
        slot = 1 if host in self.without_orders else self.state.slot
        return Heartbeat(1, slot, 1, 0, duties, True, probes=probes, tested=self.told[host])

    def _probe(self, host):
        return Probe(host, "silent" if host in self.cut else "answered", 5.0)

    def _test(self, host, test):
        kept = tuple(each for each in self.told[host] if each.test.diagnosis >= test.diagnosis)
        if all(each.test != test for each in kept) and (outcome := self.outcome(host, test)):
            self.told[host] = (*kept, job.TestResult(test, outcome))


def test_sixteen_suspects_help_each_other_where_there_is_no_spare():
    pool = Pool(lambda h, t: "failed" if (h, t.kind) == ("h20", "compute") else "passed", pp=16)
    suspects = [f"h{n}" for n in range(16, 32)]
    pool.fail(verdict(*suspects, outcome="ambiguous", trouble="stuck"))
    pool.stuck.update(suspects[1:])  # their ranks take a moment longer to end
    pool.run(2)
    pool.stuck.clear()
    pool.run(10)
    assert {host: why.standing for host, why in pool.state.aside.items()} == {"h20": "quarantined"}
    assert [len(order.hosts) for order in pool.orders[:5]] == [3] * 5


def test_a_long_test_of_the_sites_keeps_no_partner_from_the_next_suspect():
    pool = Pool(lambda host, test: (host, test.kind) != ("h3", "site") and "passed", spares=4)
    for host in ("h3", "h5"):
        pool.fail(verdict(host, trouble="stuck"))
        pool.run(5)
    assert [order.partners for order in pool.orders] == [("spare3", "spare2")] * 2
    assert list(pool.state.aside) == ["h3"]
    pool.outcome = lambda host, test: "passed"
    pool.take_over()
    pool.run(5)
    assert (pool.state.aside, len(pool.orders)) == ({}, 2)


def test_a_coordinator_that_alone_misses_a_host_does_not_end_its_diagnosis():
    pool = Pool(lambda host, test: None, spares=3)
    pool.take_over(coordinators=3)
    pool.run(1)
    pool.unheard.add("h3")  # as it last heard, it has ranks
    pool.fail(verdict("h3", trouble="stuck"))
    pool.run(2)
    pool.apply(records.Diagnose(("h3",), (), {"h3": 1}))
    pool.run(30)
    assert list(pool.state.hosts.diagnoses.open) == [1]


def test_a_test_that_cannot_run_is_tried_ever_less_often_and_convicts_nobody():
    pool = Pool(lambda host, test: "inconclusive", spares=3)
    pool.fail(verdict("h3", trouble="stuck"))
    pool.run(100)
    assert (pool.state.aside["h3"].standing, len(pool.orders)) == ("suspect", 6)


@pytest.mark.parametrize(("for_s", "standing"), [(590, "suspect"), (610, "quarantined")])
def test_a_host_whose_ranks_cannot_be_ended_fails_in_the_end(for_s, standing):
    pool = Pool(spares=1)
    pool.stuck.add("h3")
    pool.fail(verdict("h3", trouble="stuck"))
    pool.run(for_s, every_s=0.5)
    assert pool.state.aside["h3"].standing == standing


@pytest.mark.parametrize(("observe_only", "aside"), [(False, ["spare0"]), (True, [])])
def test_a_failed_burn_in_quarantines_unless_the_site_only_observes(observe_only, aside):
    pool = Pool(lambda host, test: "failed", spares=1, policy={"observe_only": observe_only})
    pool.apply(records.QueueDiagnosis(("spare0",)), request_id="a")
    pool.run(3)
    assert (list(pool.state.aside), len(pool.orders)) == (aside, 1)


@pytest.mark.parametrize(
    ("cut", "expected"),
    [
        ("nobody", "failed"),
        ("partners", "inconclusive"),
        ("partners, until the last exchange", "inconclusive"),
        ("the host, until the last exchange", "inconclusive"),
        ("partners, until another coordinator takes over", "inconclusive"),
    ],
)
def test_exchanges_that_fail_across_a_cut_convict_nobody(cut, expected):
    def outcome(host, test):
        if test.kind != "peer" or "h3" not in (host, test.peer):
            return "passed"
        partners = pool.orders[0].partners
        pool.cut = {"nobody": set(), "the host": {"h3"}}.get(cut.split(",")[0], set(partners))
        if "until" in cut and test.id.endswith(f"-2/h3/{max(partners)}"):
            pool.cut = set()
            if "takes over" in cut:
                pool.take_over()
        return "failed"

    pool = Pool(outcome, spares=4)
    plan = pool.planner({1: (hang := verdict("h3", trouble="stuck"))}).for_failure()
    pool.apply(records.Ruling(hang, b"", replace(plan, moves=plan.moves | {2: "spare1"})))
    while "h3" not in pool.state.hosts.diagnoses.latest:
        pool.run(0.25)
        assert pool.now_s < 60
    assert pool.state.hosts.diagnoses.latest["h3"].end.conclusions["h3"].outcome == expected


def test_that_time_begins_only_once_its_agent_has_the_order_to_end_them():
    pool = Pool(spares=1)
    pool.stuck = pool.without_orders = {"h3"}
    pool.fail(verdict("h3", trouble="stuck"))
    pool.run(610, every_s=0.5)
    pool.stuck.clear()
    pool.run(20)
    assert pool.state.aside == {}
