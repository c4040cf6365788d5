"""What the core calls a fault, and which ranks it starts and stops."""

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import Announce, Remember, StartRank, StopRank
from firstfault.job.spec import Policy
from firstfault.job.view import View
from tests.agent.driver import JOB, OOM, PEER_CLOSED, XID_79, Driver, orders

OWN_ERROR = "[rank0]: KeyError: 'shard 17'"
UNSAVED = "firstfault.torch.RefusalError: no last checkpoint: Socket Timeout"
RESTARTED = View(number=1, epoch=1, regroup=1, healing=(0,), generations={0: 1})


EXITS = [
    ([], [], -15, "terminated", None),
    ([], [], 143, "terminated", None),
    ([], [], -9, "crashed", "killed"),
    ([OOM], [], None, "crashed", "killed"),
    ([], [PEER_CLOSED], -9, "crashed", "killed"),
    ([], [], 3, "crashed", "exception"),
    ([], [OWN_ERROR], 1, "crashed", "exception"),
    ([], [OWN_ERROR], None, "crashed", "exception"),
    ([], [PEER_CLOSED], 1, "failed", None),
    ([], [PEER_CLOSED], -6, "failed", None),
]


@pytest.mark.parametrize(
    ("elastic", "kernel", "printed", "code", "state", "cause"),
    [
        (False, [], [], 0, "finished", None),
        (False, [], [PEER_CLOSED, OWN_ERROR], 1, "failed", None),
        # An elastic rank outlives a peer's failure, so a later error is its own.
        (True, [], [PEER_CLOSED, OWN_ERROR], 1, "crashed", "exception"),
        *((elastic, *row) for elastic in (False, True) for row in EXITS),
    ],
)
def test_whose_fault_an_exit_is(elastic, kernel, printed, code, state, cause):
    driver = Driver.training(replace(JOB, elastic=elastic))
    driver.do("on_lines", kernel)
    driver.do("on_lines", printed, source=(0, 0))
    driver.do("on_exit", 0, 0, code)
    driver.wait(0.1)
    assert driver.snapshots()[-1].positions[0].state == state
    assert [event.fault.cause for event in driver.faults()] == ([cause] if cause else [])
    if kernel:
        assert driver.faults()[0].text == OOM


@pytest.mark.parametrize(
    ("published", "printed", "code", "text"),
    [
        ({"state": "finished"}, [], 0, None),
        ({}, [], 0, "rank 0 exited with status 0 before the job's last step"),
        ({}, [UNSAVED], 0, UNSAVED),
        ({"refusal": "step the scheduler"}, [OWN_ERROR], 1, None),
    ],
)
def test_an_elastic_rank_must_say_why_it_exits(published, printed, code, text):
    driver = Driver.training(replace(JOB, elastic=True))
    driver.publish(0, **published)
    driver.do("on_lines", printed, source=(0, 0))
    driver.do("on_exit", 0, 0, code)
    faults = [(event.fault.cause, event.text) for event in driver.faults()]
    assert faults == ([("exception", text)] if text else [])


@pytest.mark.parametrize(("upgraded", "faults"), [(True, 0), (False, 1)])
def test_a_rank_that_the_first_release_started_finishes_without_saying_so(upgraded, faults):
    driver = Driver()
    driver.do("on_message", "c0", orders())
    memory = replace(driver.memory, from_first_release=None) if upgraded else driver.memory
    driver = Driver(memory=memory, alive=[(0, 0), (1, 0)])
    driver.publish(0)
    driver.do("on_exit", 0, 0, 0)
    assert len(driver.faults()) == faults


def test_a_symptom_that_the_rank_trained_past_does_not_excuse_its_exit():
    driver = Driver.training()
    driver.do("on_lines", [PEER_CLOSED], source=(0, 0))
    driver.wait(5)
    driver.do("on_lines", [OWN_ERROR], source=(0, 0))
    driver.do("on_exit", 0, 0, 1)
    (event,) = driver.faults()
    assert (event.text, event.fault.signature) == (OWN_ERROR, "KeyError: shard")


@pytest.mark.parametrize(
    ("printed", "regrouped", "last", "faults"),
    [
        ([PEER_CLOSED], True, [OWN_ERROR], 1),
        ([PEER_CLOSED], True, [], 1),
        ([PEER_CLOSED], False, [OWN_ERROR], 0),
        (['  File "train.py", line 9, in <module>', PEER_CLOSED], True, [OWN_ERROR], 0),
    ],
)
def test_a_symptom_that_an_elastic_rank_regrouped_past_excuses_nothing(
    printed, regrouped, last, faults
):
    driver = Driver.training(replace(JOB, elastic=True))
    driver.block(0, noticed=True)
    driver.do("on_lines", printed, source=(0, 0))
    driver.wait(0.1)
    if regrouped:
        driver.publish(0, view=1, regroup=1, pending=(), noticed=False)
    driver.do("on_lines", last, source=(0, 0))
    driver.do("on_exit", 0, 0, 1)
    assert len(driver.faults()) == faults


def test_a_rank_has_not_finished_until_it_exits():
    driver = Driver.training()
    for rank in (0, 1):
        driver.publish(rank, state="finished")
    driver.do("on_exit", 0, 0, 0)
    driver.wait(0.5)
    assert driver.beat.duties[0].phase == "training"
    driver.do("on_exit", 1, 0, 0)
    assert driver.beat.duties[0].phase == "finished"


def test_a_dead_device_is_one_fault_until_the_host_is_released():
    driver = Driver.training()
    driver.do("on_lines", [XID_79, XID_79])
    driver.do("on_exit", 0, 0, -6)
    driver.do("on_message", "c0", orders(2, released={"h0": 1}))
    driver.do("on_lines", [XID_79])
    assert [event.fault.cause for event in driver.faults()] == ["device"]
    assert not driver.beat.healthy

    driver.do("on_message", "c0", orders(3, released={"h0": 3}))
    assert driver.beat.healthy
    driver.do("on_lines", [XID_79])
    assert len(driver.faults()) == 2


def test_a_line_about_another_host_is_not_this_hosts_fault():
    driver = Driver.training()
    driver.do("on_lines", ["srun: error: Node failure on h1"])
    assert not driver.faults()


def test_a_start_is_synced_and_announced_first_and_happens_once():
    driver = Driver()
    effects = driver.do("on_message", "c0", orders())
    assert [type(effect) for effect in effects[:4]] == [Announce, Remember, StartRank, StartRank]
    assert effects[1].sync
    driver.do("on_exit", 0, 0, -9)
    driver.do("on_message", "c1", orders())
    driver.do("on_message", "c1", orders(2))
    assert driver.of(StartRank) == [StartRank(0, 0), StartRank(1, 0)]


def test_a_new_generation_starts_only_when_the_fenced_one_is_gone():
    driver = Driver.training()
    driver.do("on_message", "c0", orders(2, RESTARTED))
    driver.do("on_message", "c1", orders(1))
    assert driver.of(StopRank) == [StopRank(0, 0), StopRank(1, 0)]
    driver.do("on_exit", 0, 0, -9)
    assert not driver.of(StartRank)
    driver.do("on_exit", 1, 0, -9)
    assert driver.of(StartRank) == [StartRank(0, 1), StartRank(1, 1)]
    assert not driver.faults()


def test_a_place_moves_from_its_host_to_a_spare():
    moved = orders(2, replace(RESTARTED, moved={0: "s0"}))
    old, spare = Driver.training(), Driver(host="s0")
    for driver in (old, spare):
        driver.do("on_message", "c0", moved)
    assert spare.of(StartRank) == [StartRank(0, 1), StartRank(1, 1)]
    old.do("on_exit", 0, 0, -9)
    assert old.beat.duties
    old.do("on_exit", 1, 0, -9)
    assert not old.beat.duties and not old.of(StartRank)


def test_observe_only_stops_nothing_until_the_job_ends():
    driver = Driver.training(replace(JOB, policy=Policy(observe_only=True)))
    driver.do("on_exit", 0, 0, -9)
    driver.do("on_message", "c0", orders(2))
    assert not driver.of(StopRank)
    driver.do("on_message", "c0", orders(3, running=False))
    assert driver.of(StopRank) == [StopRank(1, 0)]


@pytest.mark.parametrize("observes", [False, True])
def test_observe_only_stops_nothing_where_any_other_policy_would(observes):
    """Those are the only ranks that an agent stops unbidden: the ones of a ledger that is gone."""
    before = Driver.training(replace(JOB, policy=Policy(observe_only=observes)))
    after = Driver(board=before.board, memory=before.core.legacy(8), alive=[(0, 0), (1, 0)])
    after.wait(5)
    assert after.of(StopRank) == ([] if observes else [StopRank(0, 0), StopRank(1, 0)])


def test_a_host_with_other_code_starts_nothing():
    driver = Driver(settings={"code": "old"})
    driver.do("on_message", "c0", orders(job=replace(JOB, code="new")))
    assert not driver.of(StartRank)


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_after_a_reboot_ranks_are_lost_and_never_started_again(disk):
    before = Driver()
    before.do("on_message", "c0", orders())
    after = Driver(at_s=5.0, memory=before.memory if disk == "intact" else None)
    after.do("on_message", "c0", orders(2, unproven=(0, 1) if disk == "intact" else ()))
    assert [(event.fault.cause, event.fault.ranks) for event in after.faults()] == [
        ("lost", (0, 1))
    ]
    assert not after.of(StartRank)


def test_a_successor_adopts_the_ranks_and_reports_their_stall_afresh():
    before = Driver()
    before.do("on_message", "c0", orders())
    before.block(0)
    before.block(1)
    after = Driver(at_s=110.0, board=before.board, memory=before.memory, alive=[(0, 0), (1, 0)])
    after.do("tick")
    after.do("on_message", "c0", orders())
    assert [position.still_s for position in after.snapshots()[0].positions] == [10.0, 10.0]
    assert not after.of(StartRank) and not after.faults()


def test_a_host_is_no_spare_until_its_health_check_passes():
    driver = Driver(host="s0", settings={"checks_health": True})
    driver.do("tick")
    assert not driver.beat.healthy
    driver.do("on_health", True)
    assert driver.beat.healthy


@pytest.mark.parametrize(("generation", "lineage", "faults"), [(0, 0, 0), (1, 0, 1), (1, 1, 1)])
def test_a_script_may_end_before_it_joins_unless_it_is_a_replacement(generation, lineage, faults):
    driver = Driver()
    view = View(number=generation, epoch=generation, lineage=lineage, generations={0: generation})
    driver.do("on_message", "c0", orders(job=replace(JOB, elastic=True), view=view))
    driver.do("on_exit", 0, generation, 0)
    assert len(driver.faults()) == faults
