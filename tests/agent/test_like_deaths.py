"""In a large job, the ranks of a host that die alike share a record."""

from signal import SIGKILL, SIGSEGV

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import Spool
from firstfault.job.view import View
from firstfault.wire.messages import Ask
from tests.agent.driver import JOB, Driver, orders

RANKS = range(8)


def training(hosts=16_000):
    names = tuple(f"h{n}" for n in range(hosts))
    driver = Driver.training(job := replace(JOB, tp=8, dp=hosts, ranks_per_host=8, hosts=names))
    driver.job, driver.moving = job, set(RANKS)
    driver.wait(2.0)
    driver.effects.clear()
    return driver


def die(driver, ranks, apart_s=0.0, code=-SIGKILL):
    for rank in ranks:
        driver.moving.discard(rank)
        driver.do("on_exit", rank, 0, code)
        driver.wait(apart_s)


def told(driver):
    return [list(event.fault.ranks) for event in driver.faults()]


def urgent_batches(driver):
    return sum(each.batch.lane == "urgent" for each in driver.of(Spool))


def test_ranks_that_die_together_are_one_record_which_goes_with_the_last():
    driver = training()
    die(driver, RANKS)
    assert (told(driver), urgent_batches(driver)) == ([[*RANKS]], 1)
    assert {at.state for at in driver.snapshots()[0].positions} == {"crashed"}


def test_the_first_death_waits_a_moment_and_the_rest_share_one_more_batch():
    driver = training()
    die(driver, RANKS[:1], 0.05)
    assert (told(driver), driver.beat.duties[0].phase) == ([[0]], "down")
    die(driver, RANKS[1:], 0.1)
    driver.wait(5.0)
    assert (told(driver), urgent_batches(driver)) == ([[0], [*RANKS[1:]]], 2)


def test_ranks_that_have_raised_get_a_little_longer_to_exit_and_their_line_goes_with_them():
    driver = training()
    driver.moving = set()
    for rank in RANKS:
        driver.publish(rank, raised_at_s=driver.now_s)
        driver.do("on_lines", [f"[rank{rank}]: KeyError: 'shard'"], source=(rank, 0))
    driver.wait(0.1)
    die(driver, RANKS, 0.02, code=1)
    driver.wait(5.0)
    assert (told(driver), urgent_batches(driver)) == ([[*RANKS]], 1)


def test_an_unlike_death_does_not_wait_for_the_hosts_turn():
    driver = training()
    die(driver, (0, 1), 0.05)
    die(driver, (2,), 0.05, code=-SIGSEGV)
    assert [(e.kind, e.fault.ranks) for e in driver.faults()] == [
        ("killed", (0,)),
        ("segfault", (2,)),
    ]


def test_in_a_small_job_each_death_is_told_at_once():
    driver = training(hosts=128)
    die(driver, (0, 1))
    assert told(driver) == [[0], [1]]


def test_deaths_that_wait_are_not_taken_for_those_of_the_ranks_that_replace_them():
    driver = training()
    die(driver, (0, 1), 0.05)
    view = View(number=1, epoch=1, regroup=1, lineage=1)
    driver.do("on_message", "c0", orders(2, view, job=driver.job))
    driver.wait(6.0)
    assert told(driver) == [[0], [1]]
    assert {at.generation for e in driver.faults() for at in e.snapshot.positions} == {0}


@pytest.mark.parametrize(("after_s", "ended"), [(0.01, None), (0.05, "crashed")])
def test_the_next_agent_judges_a_death_anew_unless_it_is_on_record(after_s, ended):
    driver = training()
    die(driver, (0,), after_s)
    assert (driver.memory.started[0].ended, bool(told(driver))) == (ended, bool(ended))


def test_a_dead_hosts_heartbeats_pass_as_repeats():
    driver = training()
    die(driver, RANKS, 0.2)
    driver.wait(10.0)
    number = driver.beat.still
    driver.wait(5.0)
    assert number and driver.beat.still == number


@pytest.mark.parametrize(("hosts", "reports"), [(128, ["moving"]), (16_000, [])])
def test_the_hosts_of_a_large_job_do_not_all_report_that_they_have_restarted(hosts, reports):
    driver = training(hosts)
    die(driver, RANKS)
    driver.wait(0.1)
    driver.effects.clear()
    view = View(number=1, epoch=1, regroup=1, lineage=1)
    driver.do("on_message", "c0", orders(2, view, job=driver.job))
    driver.wait(5.0)
    assert (driver.beat.duties[0].generation, driver.beat.untold) == (1, "")
    assert [event.kind for event in driver.events()] == reports


def test_a_dead_host_reports_in_a_new_view_only_if_it_is_asked():
    driver = training()
    die(driver, RANKS)
    driver.do("on_message", "c0", orders(2, View(number=1, regroup=1), job=driver.job))
    driver.wait(70.0)
    assert urgent_batches(driver) == 1
    driver.do("on_message", "c0", Ask(report=True))
    driver.wait(0.1)
    assert [shot.view for shot in driver.snapshots()] == [0, 1]
