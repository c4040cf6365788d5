"""What happened to a rank outranks the status with which its process ends, and when it does."""

import shutil
import signal
import sys

import pytest
import uvloop
from msgspec.structs import replace

from tests.agent.driver import JOB, Driver, orders
from tests.agent.test_host import cluster_in
from tests.wire.waiting import until

UNCHANGED = replace(JOB, elastic=False)
ECC = "RuntimeError: CUDA error: uncorrectable ECC error encountered"


def raising(job, error="ValueError: corrupt sample"):
    driver = Driver.training(job)
    driver.moving.discard(0)
    lines = [
        "Traceback (most recent call last):",
        '  File "/x/train.py", line 9, in <module>',
        error,
    ]
    driver.do("on_lines", lines, source=(0, 0))
    driver.publish(0, raised_at_s=driver.now_s)
    return driver


def told(driver):
    driver.wait(0.2)
    return [event.snapshot for event in driver.events() if event.snapshot][-1].positions[0]


@pytest.mark.parametrize("status", [0, -signal.SIGTERM, -signal.SIGKILL, -signal.SIGSEGV])
def test_a_rank_that_gave_up_on_a_peer_is_a_victim_however_it_ends(status):
    driver = Driver.training(UNCHANGED)
    for rank in (0, 1):
        driver.block(rank, state="failed", noticed=True)
        driver.do("on_exit", rank, 0, status)
    assert (told(driver).state, driver.faults()) == ("failed", [])
    assert (driver.beat.duties[0].phase == "finished") == (status == 0)


@pytest.mark.parametrize("job", [JOB, UNCHANGED])
def test_an_exception_counts_once_though_its_process_is_slow_to_end(job):
    driver = raising(job)
    driver.wait(1.2)
    assert driver.faults() == []
    driver.moving.add(0)  # as an exit handler may
    driver.wait(4)
    assert (told(driver).state, told(driver).exiting) == ("crashed", True)
    driver.do("on_exit", 0, 0, 1)
    assert not told(driver).exiting
    assert [(each.fault.cause, each.text) for each in driver.faults()] == [
        ("exception", "ValueError: corrupt sample")
    ]


@pytest.mark.parametrize("status", [-signal.SIGTERM, -signal.SIGKILL])
def test_a_signal_does_not_erase_the_error_that_had_ended_a_script(status):
    driver = raising(JOB, ECC)
    driver.do("on_exit", 0, 0, status)
    driver.wait(0.2)
    assert [each.fault.cause for each in driver.faults()] == ["device"]


def test_a_rank_starts_though_the_folder_of_logs_was_removed(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent = await cluster.start("h0", ("sh", "-c", "echo it runs; sleep 60"))
            shutil.rmtree(agent._paths.logs)
            cluster.tell("h0", orders(job=UNCHANGED))
            await until(lambda: len(cluster.found("it runs")) == 2 or cluster.faults())
            assert not cluster.faults()

    uvloop.run(scenario())


LINGERS = """
import atexit, sys, threading
from firstfault.rank.watch.publisher import publisher
publisher().tracker.leave()  # as after `destroy_process_group`
for_ever = threading.Event().wait
if sys.argv[1] == "handler":
    atexit.register(for_ever)
elif sys.argv[1] == "thread":
    threading.Thread(target=for_ever).start()
else:
    from concurrent.futures import ThreadPoolExecutor
    ThreadPoolExecutor().submit(for_ever)
raise ValueError("a bad batch")
"""


@pytest.mark.job
@pytest.mark.parametrize("kept_by", ["handler", "thread", "executor"])
def test_a_script_that_has_raised_says_so_before_its_process_ends(tmp_path, kept_by):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            await cluster.start("h0", (sys.executable, "-c", LINGERS, kept_by))
            cluster.tell("h0", orders(job=UNCHANGED))
            await until(lambda: cluster.found("a bad batch"))
            await until(cluster.faults)
            assert {each.text for each in cluster.faults()} == {"ValueError: a bad batch"}

    uvloop.run(scenario())
