"""What an agent tells a ledger that has begun anew after a restore."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.agent.core.contract import StopRank
from firstfault.agent.core.renewal import with_hardware_of
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Now
from firstfault.job.spec import Policy
from firstfault.wire.messages import Heartbeat
from tests.agent.driver import JOB, XID_79, Driver, orders

XID_74 = "NVRM: Xid (PCI:0000:3b:00): 74, NVLink: fatal error detected on link 3(0x0, 0x0, 0x10000)"


def idle_with(line):
    agent = Driver()
    agent.do("on_message", "c0", orders(9, running=False))
    agent.do("on_lines", [line])
    agent.wait(5)
    return agent


def renewed(agent, slot=3, **told):
    first = orders(slot, running=False, ledger=2, **told)
    memory = with_hardware_of(agent.memory, agent.core.legacy(2), first)
    successor = Driver(at_s=500.0, memory=memory)
    successor.do("on_message", "c0", first)
    return successor


@pytest.mark.parametrize("line", [XID_74, XID_79])
def test_a_record_is_told_again_with_its_own_time(line):
    agent = idle_with(line)
    (first,), (again,) = agent.faults(), renewed(renewed(agent)).faults()
    assert (again.text, again.wall_ns, again.slot) == (line, first.wall_ns, 3)


def test_the_old_time_of_a_record_that_is_told_again_is_no_jump_of_the_clock():
    successor = renewed(idle_with(XID_79))
    successor.wait(2)
    assert successor.faults() and successor.beat.setting.number == 0


@pytest.mark.parametrize("void", ["released", "echoed"])
def test_a_links_error_that_was_voided_is_not_told_again_but_a_later_one_is(void):
    agent = idle_with(XID_74)
    told = {"h0": 10 if void == "released" else agent.faults()[0].wall_ns}
    agent.do("on_message", "c0", orders(10, running=False, **{void: told}))
    assert not renewed(agent).faults()
    agent.do("on_lines", [XID_74])
    agent.do("on_message", "c0", orders(11, running=False, **{void: told}))
    assert [each.wall_ns for each in renewed(agent).faults()] == [agent.faults()[-1].wall_ns]


@pytest.mark.parametrize("line", [XID_74, XID_79])
@pytest.mark.parametrize(("released", "is_told"), [(2, True), (5, False)])
def test_a_release_since_the_restore_counts_though_the_agent_was_away(line, released, is_told):
    successor = renewed(idle_with(line), 7, renewals={1: 3, 2: 6}, released={"h0": released})
    assert bool(successor.faults()) == is_told


def test_orders_tell_of_an_echo_at_once_and_whole_orders_for_ever():
    decider, now = Decider("c0", ("c0",), None, Now(0.0, 0)), Now(0.0, 0)
    decider.active, blank = True, Heartbeat(1, 0, 0, 0, (), True)
    decider.on_heartbeat("h0", blank, now)
    echo = records.SetAside(echoes={"h0": "h1"}, echoes_to_ns=7)
    told = []
    for record in (records.Begin(JOB), echo, *[records.AddSpares(("s1",))] * 4):
        greets = {"h0": blank.incarnation} if isinstance(record, records.Begin) else {}
        value = records.encode(records.Entry(record=record, by="c0", wall_ns=1, greets=greets))
        told += [each.message.echoed for each in decider.on_chosen(value, now)]
    assert told == [{}, *[{"h0": 7}] * 3, {}, {}]
    assert decider.on_heartbeat("h0", blank, Now(9.0, 0))[0].message.echoed == {"h0": 7}


def test_a_restarted_agent_gives_the_mark_of_the_slot_that_it_remembers():
    agent = Driver()
    agent.do("on_message", "c0", orders(9, running=False, mark=77))
    successor = Driver(memory=agent.memory)
    successor.wait(1)
    assert (successor.beat.slot, successor.beat.mark) == (9, 77)


@pytest.mark.parametrize(
    ("told", "stops"),
    [
        ({}, False),
        ({"running": False}, True),
        ({"renewals": {2: 3}}, True),
        ({"job": JOB}, True),
    ],
    ids=["it began unasked", "it has ended", "it began after a recover", "it is not observed"],
)
def test_an_observed_job_outlasts_its_ledger_only_until_an_operator_acts(told, stops):
    job = replace(JOB, policy=Policy(observe_only=True))
    memory = Driver.training(job).core.legacy(2)
    successor = Driver(at_s=500.0, memory=memory, alive={(0, 0), (1, 0)})
    for slot in (4, 5):
        successor.do("on_message", "c0", orders(slot, ledger=2, **{"job": job} | told))
    assert successor.of(StopRank) == [StopRank(0, 0), StopRank(1, 0)] * stops
