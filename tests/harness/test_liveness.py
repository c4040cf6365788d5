"""With no `[expect]`, a job that lies dead, or an operator's work that never ends, fails its run."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.sim import history as seen
from firstfault.sim import outcome
from firstfault.sim.checker import check
from firstfault.sim.processes import span
from firstfault.sim.processes.layout import Layout
from firstfault.sim.virtual.run import run
from firstfault.wire.peers import Address
from tests.virtual.scenes import fault, scene

LONG = {"duration_s": 110, "timing": {"step_s": 2.0}, "storm": {"events": 0}}


def failed(scenario, observations):
    return {line.partition(":")[0] for line in check(scenario, seen.History(observations))}


def frozen_at(history, at_s):
    """The system does nothing more, and the run goes on to its end."""
    kept = (seen.Fired, seen.Finished, seen.ReadBack, seen.Struck)
    return [each for each in history if each.at_s < at_s or isinstance(each, kept)]


def chosen_s(history, is_it):
    slots = history.of(seen.Chosen)
    return next(each.at_s for each in slots if is_it(records.decode(each.value).record))


@pytest.mark.parametrize(
    "broken", [fault("gpu_fatal", "h3"), fault("host_crash", "h3"), fault("common_cause", "all")]
)
def test_a_plan_that_never_comes(broken):
    scenario = scene(broken, **LONG)
    sound = run(scenario)
    assert failed(scenario, sound) == set()
    assert outcome.conclude(scenario, sound).unchecked == []
    dead = frozen_at(sound, chosen_s(sound, records.plan_of))
    assert {"plan", "liveness"} <= failed(scenario, dead)


def test_a_replica_that_never_trains_again():
    scenario = scene(fault("gpu_fatal", "h3"), **LONG)
    sound = run(scenario)
    planned_s = chosen_s(sound, records.plan_of)
    without = [
        replace(each, members=(0, 2, 3))
        if isinstance(each, seen.Applied) and each.at_s > planned_s
        else each
        for each in sound
    ]
    assert "liveness: replicas [1] do not train at the end" in check(
        scenario, seen.History(without)
    )


def test_a_replica_with_no_host_to_go_to_need_not_train():
    scenario = scene(fault("gpu_fatal", "h3"), **LONG, job={"spares": 0})
    result = outcome.conclude(scenario, run(scenario))
    assert (result.violations, result.unchecked, result.final.replicas) == ([], [], 3)


@pytest.mark.parametrize("asked", [fault("resize", replicas=3), fault("maintenance", "h3")])
def test_planned_work_that_never_ends(asked):
    scenario = scene(asked, **LONG | {"duration_s": 130}, job={"standby": 1, "spares": 4})
    sound = run(scenario)
    assert failed(scenario, sound) == set()
    asked_s = chosen_s(sound, lambda record: isinstance(record, records.Resize | records.Evict))
    slot = min(each.slot for each in sound.of(seen.Chosen) if each.at_s >= asked_s)
    ledger = (each for each in sound.of(seen.Chosen) if each.slot <= slot)
    rest = (each for each in frozen_at(sound, asked_s) if not isinstance(each, seen.Chosen))
    assert "ends" in failed(scenario, [*ledger, *rest])


LOADER = {"kind": "loader", "replica": 1, "every_steps": 20, "for_s": 0.5}


def test_a_replicas_short_pauses_excuse_no_dead_job():
    scenario = scene(**LONG, pause=[LOADER], job={"min_replicas": 4})
    sound = run(scenario)
    assert failed(scenario, sound) == set()
    assert "liveness" in failed(scenario, frozen_at(sound, sound.zero_s + 30))


def with_its_operator_ignored(asked, **tables):
    tables |= LONG | {"duration_s": 150, "job": {"standby": 1, "spares": 4}}
    scenario = scene(asked, **tables)
    history = seen.History([*run(scene(**tables)), *run(scenario).of(seen.Fired)])
    return outcome.conclude(scenario, history)


@pytest.mark.parametrize("pauses", [[], [LOADER]])
def test_an_eviction_that_is_never_granted(pauses):
    result = with_its_operator_ignored(fault("maintenance", "h3"), pause=pauses)
    assert result.violations == ["ends: h3 still run ranks, though they were evicted"]


def test_a_resize_that_is_never_granted_is_not_passed_in_silence():
    result = with_its_operator_ignored(fault("resize", replicas=3))
    assert result.unchecked == ["ends, for 'resize': no such request was granted"]


def test_nor_is_it_in_a_run_that_ends_too_soon_for_the_other_checks():
    scenario = scene(fault("resize", replicas=3))
    history = seen.History([*run(scene()), *run(scenario).of(seen.Fired)])
    too_soon, refused = outcome.conclude(scenario, history).unchecked
    assert too_soon.startswith("liveness, ends: the run ends")
    assert refused == "ends, for 'resize': no such request was granted"


def test_nor_is_a_job_that_may_wait_for_an_operator():
    scenario = scene(fault("gpu_fatal", "h3"), **LONG, policy={"max_restarts": 0})
    (gap,) = outcome.conclude(scenario, run(scenario)).unchecked
    assert gap.startswith("liveness, ends: replicas [0, 1, 2, 3] may be waiting")


def test_a_run_that_is_too_short_to_show_a_recovery_says_so():
    scenario = scene(fault("gpu_fatal", "h3"))
    (gap,) = outcome.conclude(scenario, run(scenario)).unchecked
    assert gap.startswith("liveness, ends: the run ends at 10 s")


def test_one_named_host_does_not_answer_for_the_others_of_its_fault():
    scenario = scene(fault("host_crash", "h3"), **LONG)
    sound = run(scenario)
    wider = [replace(e, targets=("h3", "h5")) if isinstance(e, seen.Fired) else e for e in sound]
    assert "deadline" in failed(scenario, wider)


@pytest.mark.parametrize(("disturbed", "is_excused"), [("h3", True), ("h6", False)])
def test_a_disturbed_machine_excuses_only_its_own_hosts(disturbed, is_excused):
    scenario = scene(fault("host_crash", "h3"))
    unprovoked = [each for each in run(scenario) if not isinstance(each, seen.Fired)]
    history = seen.History([*unprovoked, seen.Disturbed(0.0, (disturbed,))])
    result = outcome.conclude(scenario, history)
    assert any("came with no fault" in line for line in result.violations) != is_excused
    assert f"blame, for {disturbed}: their machines really failed" in result.unchecked


@pytest.mark.parametrize(("rank", "is_excused"), [(6, True), (0, False)])
def test_a_starved_rank_excuses_only_the_steps_that_lack_its_replica(rank, is_excused):
    """The history is that of a killed rank, with starvation in place of the fault."""
    scenario = scene(fault("host_freeze", "h3", for_s=2.0), job={"standby": 1, "spares": 4})
    sound = run(scenario)
    starved = seen.Starved(sound.of(seen.Lifted)[0].at_s, (rank,), 2.0)
    unprovoked = [each for each in sound if not isinstance(each, seen.Fired | seen.Lifted)]
    assert ("planned" not in failed(scenario, [*unprovoked, starved])) == is_excused


@pytest.mark.parametrize(
    ("last", "disturbed", "trouble"),
    [
        ((seen.Placed, seen.Finished), (), []),
        ((), (), ["the history of machine 3 is missing"]),
        ((seen.Placed,), (), ["the history of machine 3 stops before the run's end"]),
        ((), (3,), []),
    ],
)
def test_a_merge_needs_the_whole_history_of_every_machine(tmp_path, last, disturbed, trouble):
    layout = Layout(scene(job={"coordinators": 1}), [Address("127.0.0.1", 10_000)] * 4)
    for machine in range(4):
        whole = [seen.Placed(0.0, machine, 1, ()), seen.Finished(1.0, "processes", 0)]
        if kept := [each for each in whole if machine < 3 or type(each) in last]:
            (tmp_path / str(machine)).mkdir()
            seen.History(kept).save(tmp_path / str(machine) / seen.FILE_NAME)
    merged = span.merge(layout, [tmp_path], disturbed)
    assert [each.text for each in merged.of(seen.Trouble)] == trouble
