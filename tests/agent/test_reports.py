"""When the core reports its host, and what it says."""

import pytest

from firstfault.agent.core.contract import Datagram, NoInventory, Ping, Pong, Spool
from firstfault.job.view import View
from firstfault.wire.messages import Ask
from tests.agent.driver import ALL_REDUCE, PORT_DOWN, PORT_UP, XID_79, Driver, orders


def stillness(driver, rank=0):
    return [round(snapshot.positions[rank].still_s, 2) for snapshot in driver.snapshots()]


def test_a_training_host_sends_heartbeats_and_nothing_else():
    driver = Driver.training()
    driver.wait(60)
    assert driver.events() == driver.events("bulk") == []
    assert [(duty.replica, duty.phase, duty.step) for duty in driver.beat.duties] == [
        (0, "training", 3)
    ]


def test_a_blocked_rank_is_reported_at_each_threshold_and_when_it_moves():
    driver = Driver.training()
    driver.block(0)
    driver.wait(70)
    assert stillness(driver) == [1.0, 50.0, 60.0]
    assert driver.snapshots()[0].positions[0].pending == (ALL_REDUCE,)
    assert driver.beat.reported == driver.events()[-1].seq

    driver.moving.add(0)
    driver.wait(5)
    assert [event.kind for event in driver.events()] == ["stall", "stall", "stall", "moving"]


def test_ranks_that_stall_together_share_a_report_that_is_early_for_neither():
    driver = Driver.training()
    driver.block(0)
    driver.now_s += 0.02
    driver.block(1)
    driver.wait(2)
    (snapshot,) = driver.snapshots()
    assert all(position.still_s >= 1.0 for position in snapshot.positions)


@pytest.mark.parametrize("state", ["running", "ready"])
def test_declared_stillness_is_no_stall(state):
    driver = Driver.training()
    driver.block(0, state=state, allowed_s=30.0)
    driver.wait(30.9)
    assert driver.events() == []


def test_a_ready_rank_is_allowed_a_step_and_no_more():
    driver = Driver.training()
    driver.block(0, state="ready")
    driver.wait(1.4)  # a step of 0.5 s, and 1 s to settle
    assert driver.events() == []
    driver.wait(0.2)
    assert stillness(driver) == [1.5]


@pytest.mark.parametrize(
    ("pending", "ask", "telling"),
    [((ALL_REDUCE,), Ask(), False), ((ALL_REDUCE,), Ask(watch=True), True), ((), Ask(), True)],
)
def test_a_report_is_telling_if_it_is_watched_for_or_waiting_ends_at_it(pending, ask, telling):
    driver = Driver.training()
    driver.do("on_message", "c0", ask)
    driver.block(0, pending=pending)
    driver.wait(1.5)
    (batch,) = [effect.batch for effect in driver.effects if isinstance(effect, Spool)]
    assert batch.telling == telling


def test_a_failed_rank_is_reported_at_once_and_again_when_overdue():
    driver = Driver.training()
    driver.block(0, state="failed", noticed=True)
    driver.do("on_progress")
    assert stillness(driver) == [0.0]
    driver.wait(55)
    assert stillness(driver) == [0.0, 50.0]


def test_a_pause_that_the_rest_of_the_host_ran_through_is_no_outage():
    class RanOn(NoInventory):
        def ran_without_agent_s(self, since_s):
            return 54.5

    driver = Driver.training(inventory=RanOn())
    driver.block(0)
    driver.now_s += 55
    driver.wait(3)
    assert {snapshot.outage for snapshot in driver.snapshots()} == {None}


def test_the_agents_own_pause_is_not_stillness_but_a_long_one_is_an_outage():
    driver = Driver.training()
    driver.block(0)
    driver.now_s += 55
    driver.do("tick")
    (snapshot,) = driver.snapshots()
    assert snapshot.positions[0].still_s < 0.5
    assert (snapshot.outage.kind, round(snapshot.outage.lasted_s)) == ("paused", 55)

    driver.publish(0, step=4)
    driver.wait(1.5)
    assert driver.snapshots()[-1].outage is None


def test_an_outage_is_forgotten_once_a_script_that_tells_of_no_steps_goes_on():
    driver = Driver.training()
    driver.now_s += 55
    driver.do("tick")
    for done, is_kept in ((1, True), (4, False)):
        for rank in (0, 1):
            driver.publish(rank, done={ALL_REDUCE.channel: done})
        driver.wait(1.5)
        driver.do("on_message", "c0", Ask(report=True))
        driver.wait(0.1)
        assert bool(driver.snapshots()[-1].outage) == is_kept


def test_a_hang_that_ends_after_the_limit_is_an_outage():
    driver = Driver.training()
    driver.block(0, pending=())
    driver.wait(52)
    driver.moving.add(0)
    driver.wait(1)
    assert driver.snapshots()[-1].outage.kind == "hang"


def test_a_rank_left_behind_by_a_new_view_is_reported_again():
    driver = Driver.training()
    driver.block(0, pending=())
    driver.wait(2)
    driver.do("on_message", "c1", orders(2, View(number=1, epoch=1, regroup=1)))
    driver.wait(2)
    last = driver.snapshots()[-1]
    assert (last.view, round(last.view_age_s, 2), last.positions[0].view) == (1, 0.5, 0)


def test_waiting_for_others_is_not_held_against_a_rank_that_then_misses_a_view():
    driver = Driver.training()
    driver.block(0)
    driver.block(1, pending=())
    driver.wait(40)
    driver.effects.clear()
    for number in (1, 2):
        driver.do("on_message", "c0", orders(number + 1, View(number=number, regroup=number)))
        driver.wait(27)
    assert [position.still_s for position in driver.snapshots()[-1].positions] == pytest.approx(
        [50, 90]
    )


def test_a_port_is_reported_down_at_each_threshold_and_up():
    driver = Driver.training()
    driver.do("on_lines", [PORT_DOWN, PORT_DOWN])
    assert not driver.beat.healthy
    driver.wait(65)
    driver.do("on_lines", [PORT_UP])
    downs = [snapshot.port_down_s for snapshot in driver.snapshots()]
    assert downs == [0.0, *map(pytest.approx, (3, 50, 60)), None]
    assert driver.snapshots()[-1].outage.kind == "port_down"
    assert driver.beat.healthy and not driver.faults()


def test_a_port_that_the_job_trains_without_is_forgotten():
    driver = Driver.training()
    driver.do("on_lines", [PORT_DOWN])
    for step in range(4, 9):
        driver.publish(0, step=step)
        driver.publish(1, step=step)
        driver.wait(0.5)
    assert driver.snapshots()[-1].port_down_s is None


def test_asking_for_a_report_again_gives_none_until_a_rank_moves():
    driver = Driver.training()
    driver.moving.clear()
    for _ in range(3):
        driver.do("on_message", "c0", Ask(report=True))
        driver.wait(0.1)
    assert len(driver.snapshots()) == 1
    driver.publish(0)
    driver.do("on_message", "c0", Ask(report=True))
    assert len(driver.snapshots()) == 2


def probes(driver):
    return [[(p.host, p.result, round(p.for_s, 1)) for p in s.probes] for s in driver.snapshots()]


def test_a_silent_target_is_probed_past_the_ask_and_its_age_runs_from_the_first_ping():
    driver = Driver.training()
    driver.do("on_message", "c0", Ask(probe=("h1",)))
    driver.wait(61)
    assert probes(driver) == [[("h1", "silent", age)] for age in (0.5, 3.0, 50.0, 60.0)]


def test_results_are_reported_once_all_are_in_and_withdrawn_when_the_ask_lapses():
    driver = Driver.training()
    driver.do("on_message", "c0", Ask(probe=("h1", "s0")))
    for _ in range(12):
        driver.do("on_datagram", "h1", Pong(0))
        driver.do("on_refused", "s0")
        driver.wait(0.25)
    assert probes(driver) == [[("h1", "answered", 0.0), ("s0", "refused", 0.0)], []]


def test_a_host_that_trains_on_testifies_once_however_long_it_is_asked():
    driver = Driver.training()

    def asked(steps):
        before = len(driver.snapshots())
        for step in steps:
            for rank in (0, 1):
                driver.publish(rank, step=step)
            driver.do("on_datagram", "s0", Ping(relay=True))
            driver.wait(0.25)
        return len(driver.snapshots()) - before

    assert asked(range(10, 50)) == 1
    assert asked([49] * 12) > 1  # it moves and applies no step, so where it is may matter
    assert driver.of(Datagram)[-1].message.events[-1].snapshot.positions[0].step == 49


def test_a_host_that_no_coordinator_hears_testifies_through_its_prober():
    cut_off, prober = Driver.training(), Driver(host="s0")
    cut_off.do("on_lines", [XID_79])
    prober.do("on_message", "c0", Ask(relay=("h0",)))
    assert prober.of(Datagram) == [Datagram("h0", Ping(relay=True))]

    cut_off.do("on_datagram", "s0", Ping(relay=True))
    for _ in range(2):
        prober.do("on_datagram", "h0", cut_off.of(Datagram)[-1].message)
        prober.wait(0.1)
    (event,) = prober.events()
    assert event.relayed == tuple(cut_off.faults())
    assert event.hlc > event.relayed[0].hlc  # though the prober's wall clock is 2 s behind


def test_a_wait_that_ends_with_no_move_is_not_held_against_the_rank():
    driver = Driver.training()
    driver.block(0)
    blocked_s = driver.now_s
    driver.wait(40)
    driver.publish(0, pending=(), moved_at_s=blocked_s)
    driver.do("on_progress")
    driver.effects.clear()
    driver.wait(49)
    assert stillness(driver) == [1.0]
    driver.wait(2)
    assert stillness(driver) == [1.0, 50.0]


def test_a_host_with_no_agent_does_not_flap_though_it_refuses_only_once_a_second():
    driver = Driver.training()
    for _ in range(8):
        driver.do("on_message", "c0", Ask(probe=("h1",)))
        driver.do("on_refused", "h1")
        driver.wait(1.2)
    probed = [probe for shot in driver.snapshots() for probe in shot.probes]
    assert {(probe.result, probe.recovering) for probe in probed} == {("refused", False)}


def test_a_first_refusal_that_was_held_back_is_no_healed_path():
    driver = Driver.training()
    driver.do("on_message", "c0", Ask(probe=("h1",)))
    driver.wait(0.9)
    driver.do("on_refused", "h1")
    driver.wait(0.1)
    probed = [probe for shot in driver.snapshots() for probe in shot.probes]
    assert [(probe.result, probe.recovering) for probe in probed] == [
        ("silent", False),
        ("refused", False),
    ]


def test_a_successor_does_not_renew_the_allowance_of_a_rank_that_has_published_nothing():
    first = Driver()
    first.do("on_message", "c0", orders())
    second = Driver(at_s=first.now_s + 30, memory=first.memory, alive={(0, 0), (1, 0)})
    second.do("on_message", "c0", orders())
    second.wait(1.0)
    assert [position.still_s for position in second.snapshots()[0].positions] == [30.0, 30.0]


@pytest.mark.parametrize("starved", [True, False])
def test_passes_that_a_starved_agent_missed_are_not_one_long_pass(starved):
    driver = Driver.training()
    for count in range(1, 5):
        if starved:
            driver.now_s += 4
        else:
            driver.wait(4)
        driver.publish(0, computed_s=3.5 * count)
        driver.do("on_progress")
    driver.wait(1)
    assert bool(driver.beat.duties[0].long_passes_s) == (not starved)


def test_nor_is_a_pass_during_which_it_woke_now_and_then():
    driver = Driver.training()
    for look in range(1, 13):
        driver.now_s += 4
        driver.publish(0, computed_s=11.5 * (look // 3))
        driver.do("on_progress")
    driver.wait(1)
    assert not driver.beat.duties[0].long_passes_s


def test_a_ranks_wish_to_restart_is_in_a_heartbeat_that_is_not_calm():
    driver = Driver.training()
    driver.publish(1, restart="its loader moved")
    driver.wait(0.5)
    assert [duty.restart for duty in driver.beat.duties] == ["its loader moved"]
    assert not driver.beat.calm


def test_what_a_rank_needed_is_not_cut_short_by_its_agents_sleep():
    driver = Driver.training()
    driver.publish(0, moved_at_s=driver.now_s)
    driver.do("on_progress")
    driver.now_s += 8
    driver.publish(0, moved_at_s=driver.now_s)
    driver.do("on_progress")
    assert max(lull.lasted_s for lull in driver.beat.duties[0].lulls) == pytest.approx(8)
