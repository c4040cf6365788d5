"""Orders that amend earlier ones add up to the whole, whatever an agent misses."""

import random
from functools import partial

import msgspec

from firstfault import records
from firstfault.coordinator.decider.orders import Dispatcher
from firstfault.job.spec import CAUTIOUS_TIMING, Job
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat

HOSTS = tuple(f"h{number}" for number in range(3072))


class Ledger:
    def __init__(self):
        self.state, self.now_s = JobState(), 0.0
        self.roster = Roster("c0", 1, 0.0)
        self.roster.set_timing(CAUTIOUS_TIMING)
        self.dispatcher = Dispatcher(self.state, self.roster, 0.5)
        self.first = self.add(
            records.Begin(Job(tp=8, pp=16, dp=192, ranks_per_host=8, hosts=HOSTS))
        )

    def add(self, record):
        self.state.apply(records.Entry(record=record, by="c0", wall_ns=1))
        (sent,) = self.dispatcher.announce(record, [*HOSTS, "a0"], self.now_s)
        self.now_s += 5
        return sent

    def rush(self, records_at):
        """Each comes after its delay. Returns all that is sent, with the times."""
        sent, dispatcher = [], self.dispatcher
        for delay_s, make in (*records_at, (5.0, None)):
            self.now_s += delay_s
            if (at_s := dispatcher.wake_at) <= self.now_s:
                sent += ((at_s, each) for each in dispatcher.announce_gathered([*HOSTS], at_s))
            if make:
                self.state.apply(records.Entry(record=(record := make()), by="c0", wall_ns=1))
                told = dispatcher.announce(record, [*HOSTS], self.now_s)
                sent += ((self.now_s, each) for each in told)
        return sent

    def swap(self, replica, name, scope="partial"):
        return self.add(self.plan(replica, name, scope))

    def plan(self, replica, name, scope="partial"):
        moves = {16 * replica + stage: f"{name}{stage}" for stage in range(16)}
        plan = records.Plan(epoch=self.state.view.epoch + 1, scope=scope, trigger="failure", reason="",
                            replicas=(replica,), moves=moves)  # fmt: skip
        return records.Replan(plan)


def test_an_agent_that_misses_any_orders_ends_with_the_ledgers_view():
    draw, ledger = random.Random(1), Ledger()
    held, state, ignored = ledger.first.message, ledger.state, 0
    for _ in range(400):
        if draw.random() < 0.2:
            sent = ledger.add(records.Release((draw.choice(HOSTS),)))
        else:  # a place often goes back to a holder that it had
            sent = ledger.swap(
                draw.randrange(3), draw.choice("ab"), draw.choice(["partial"] * 9 + ["full"])
            )
        if draw.random() < 0.6:
            continue
        if (whole := sent.message.after(held)) is None:
            beat = Heartbeat(1, held.slot, held.begun, 0, (), True)
            (again,) = ledger.dispatcher.catch_up("h0", beat, ledger.now_s)
            whole, ignored = again.message.after(held), ignored + 1
        held = whole
        assert (held.view, held.released, held.amends) == (state.view, state.released, 0)
    assert ignored


def test_orders_stay_small_after_100_swaps_and_go_first_to_those_that_act():
    ledger = Ledger()
    for replica in range(100):
        ledger.swap(replica, f"spare{replica}-")
        ledger.add(records.Admit((replica,)))
        ledger.add(records.Healed((replica,)))
    sent = ledger.swap(150, "a")
    assert len(msgspec.msgpack.encode(sent.message)) < 400
    assert sent.to[:17] == ("a0", *HOSTS[2400:2416])


def test_a_record_that_changes_nothing_for_agents_goes_to_three_that_are_heard():
    state, roster = JobState(), Roster("c0", 1, 0.0)
    state.apply(records.Entry(record=records.Begin(Job(hosts=HOSTS[:1])), by="c0", wall_ns=1))
    for tenth in range(100):
        for host in HOSTS[3 if tenth else 0 : 9]:
            roster.hear(host, Heartbeat(1, 1, 1, 0, (), True), 0, tenth / 10)
    (sent,) = Dispatcher(state, roster, 0.5).announce(records.Resume(), list(roster.beats), 10.0)
    assert sent.to == HOSTS[3:6]


def sit_out(replica):
    return records.SitOut((replica,), "it has stopped")


def test_forty_changes_in_five_seconds_reach_all_in_a_few_rounds_and_those_that_act_at_once():
    ledger = Ledger()
    from_s, held = ledger.now_s, ledger.first.message
    makers = [
        partial(sit_out, r) if r % 4 else partial(ledger.plan, r, f"s{r}-") for r in range(40)
    ]
    sent = ledger.rush([(0.125, make) for make in makers])
    rounds = [(at_s, each.message) for at_s, each in sent if len(each.to) == len(HOSTS)]
    assert len(rounds) <= 8
    assert rounds[0][0] == from_s + 0.125 and rounds[-1][0] <= from_s + 5.0 + 1.0
    for _, orders in rounds[::2] + rounds[-1:]:
        held = orders.after(held)
    assert held.view == ledger.state.view
    for replica in range(0, 40, 4):
        at_s = from_s + 0.125 * (replica + 1)
        assert any(HOSTS[16 * replica] in each.to for s, each in sent if s == at_s)


def test_a_lone_sit_out_waits_for_no_earlier_change_and_a_full_restart_for_none():
    ledger = Ledger()
    release, restart = partial(records.Release, ("h9",)), partial(ledger.plan, 1, "s", "full")
    sent = ledger.rush([(0.0, release), (0.01, partial(sit_out, 3)), (0.01, restart)])
    assert [(len(each.to), round(at_s - sent[0][0], 2)) for at_s, each in sent] == [
        (len(HOSTS), after_s) for after_s in (0.0, 0.01, 0.02)
    ]


def test_a_crowd_that_is_slow_to_follow_is_not_sent_its_orders_at_every_heartbeat():
    ledger = Ledger()
    old = Heartbeat(1, ledger.state.slot, ledger.state.begun, 0, (), True)
    for replica in range(10):
        from_s = ledger.now_s
        ledger.swap(replica, f"s{replica}-")
    for host in HOSTS:
        ledger.roster.hear(host, old, 0, from_s)
    times_s = [from_s + n / 2 for n in range(1, 11)]
    assert not any(ledger.dispatcher.answers_each(old, at_s) for at_s in times_s)
    sent = [each for s in times_s for each in ledger.dispatcher.catch_up_all([*HOSTS], old, s)]
    assert 1 <= len(sent) <= 3
    assert sent[0].message.after(ledger.first.message).view == ledger.state.view
