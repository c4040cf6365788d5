"""Each check, shown a sound history and then the same history with one lie in it."""

import tomllib
import zlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.config.loading import validate
from firstfault.sim import history as seen
from firstfault.sim import outcome
from firstfault.sim.checker import check
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

TABLES = tomllib.loads((Path(__file__).parents[2] / "scenarios" / "gpu_hang.toml").read_text())
SCENARIO = validate(TABLES | {"storm": {"events": 200}}, Scenario)


@pytest.fixture(scope="module")
def sound():
    return run(SCENARIO)


def broken(observations, scenario=SCENARIO):
    return {line.partition(":")[0] for line in check(scenario, seen.History(observations))}


def ruling_of(history):
    for chosen in history.of(seen.Chosen):
        if isinstance((entry := records.decode(chosen.value)).record, records.Ruling):
            return chosen, entry


def with_ruling(history, **changes):
    """Every coordinator tells the same lie."""
    chosen, entry = ruling_of(history)
    value = records.encode(replace(entry, record=replace(entry.record, **changes)))
    lies = {seen.Chosen: {"value": value}, seen.Accepted: {"checksum": zlib.crc32(value)}}
    return [
        replace(each, **lies[type(each)])
        if type(each) in lies and each.slot == chosen.slot
        else each
        for each in history
    ]


def test_a_sound_run_passes_and_is_summed_up(sound, tmp_path):
    result = outcome.write(SCENARIO, sound, tmp_path)
    assert result.violations == []
    assert (result.verdicts[0].cites, result.verdicts[0].explains) == ([], {"h3": ["hang"]})
    assert outcome.conclude(SCENARIO, seen.History.load(tmp_path / seen.FILE_NAME)) == result


def test_a_run_on_real_processes_fails_if_its_verdict_takes_over_a_minute(sound):
    ruled_s = ruling_of(sound)[0].at_s
    real = [replace(e, mode="processes") if type(e) is seen.Finished else e for e in sound]
    real = [each for each in real if type(each) is not seen.Stopped]  # only virtual time has those
    for delay_s, is_late in ((50, False), (60, True)):
        late = seen.History(replace(e, at_s=e.at_s + delay_s * (e.at_s >= ruled_s)) for e in real)
        found = outcome.conclude(SCENARIO, late).violations
        assert any(line.startswith("deadline:") for line in found) == is_late


def test_an_acknowledged_batch_that_is_missing_or_changed(sound):
    held = sound.of(seen.Acked)[0].batches[0]
    for instead in ((), (replace(held, crc=held.crc ^ 1),)):
        lied = [
            replace(each, batches=(*(b for b in each.batches if b != held), *instead))
            if isinstance(each, seen.ReadBack)
            else each
            for each in sound
        ]
        assert broken(lied) == {"durability"}


def test_a_run_without_its_storm(sound):
    assert broken(each for each in sound if not isinstance(each, seen.Offered)) == {"traffic"}


def test_an_innocent_host(sound):
    moved = [replace(e, targets=("h2",)) if isinstance(e, seen.Fired) else e for e in sound]
    assert "blame" in broken(moved)


def test_a_verdict_for_a_disturbance_that_the_job_rides_out(sound):
    assert "blame" in broken([*sound, seen.Lifted(sound.of(seen.Fired)[0].at_s + 1, "hang")])


def test_a_root_whose_fault_came_after_the_symptoms():
    # The quorum is away, so that the victims have timed out before the verdict.
    away = {"kind": "coord_stall", "target": ["c0", "c1"], "at_s": 0.0, "for_s": 4.6}
    scenario = validate(
        TABLES | {"storm": {"events": 200}, "fault": [*TABLES["fault"], away]}, Scenario
    )
    sound = run(scenario)
    assert ruling_of(sound)[1].record.verdict.findings[0].explains
    assert broken(sound, scenario) == set()
    ranks = [(f"h{rank // 2}", rank) for rank in range(16)]
    early = [seen.Noticed(sound.zero_s, host, rank, 0) for host, rank in ranks]
    rest = (each for each in sound if not isinstance(each, seen.Noticed))
    assert broken([*rest, *early], scenario) == {"causality"}


def test_a_decision_whose_votes_were_for_another_value(sound):
    other = [replace(e, checksum=0) if isinstance(e, seen.Accepted) else e for e in sound]
    assert broken(other) == {"quorum"}


def test_a_verdict_that_its_bundle_does_not_give(sound):
    verdict = replace(ruling_of(sound)[1].record.verdict, summary="edited")
    assert broken(with_ruling(sound, verdict=verdict)) == {"replay"}


def test_a_second_plan_for_an_epoch(sound):
    chosen, entry = ruling_of(sound)
    rival = replace(entry.record.plan, moves={})
    value = records.encode(replace(entry, record=records.Replan(plan=rival)))
    end_s, slots = sound.of(seen.Finished)[0].at_s, {c.slot for c in sound.of(seen.Chosen)}
    for slot in (chosen.slot, len(slots)):
        assert {"epochs", "ledger"} <= broken([*sound, seen.Chosen(end_s, "c1", slot, value)])


def test_a_plan_that_acts_on_a_root_and_leaves_it_for_a_later_one(sound):
    plan = ruling_of(sound)[1].record.plan
    closings = tuple(replace(each, rest=tuple(each.aside)) for each in plan.closings)
    assert "epochs" in broken(with_ruling(sound, plan=replace(plan, closings=closings)))


def test_a_plan_that_touches_a_bystander(sound):
    plan = replace(ruling_of(sound)[1].record.plan, replicas=(1, 2))
    assert "scope" in broken(with_ruling(sound, plan=plan))


def test_a_full_restart_with_no_reason(sound):
    plan = replace(ruling_of(sound)[1].record.plan, scope="full")
    assert "scope" in broken(with_ruling(sound, plan=plan))


def test_a_survivor_or_a_replacement_that_starts_again(sound):
    last = sound.of(seen.Started)[-1]
    assert "restarts" in broken([*sound, last])
    assert "restarts" in broken([*sound, seen.Started(last.at_s, "h0", (0,), 1)])


def test_a_decision_without_a_quorum(sound):
    outage = {"id": "outage", "kind": "coord_crash", "target": ["c0", "c1"], "at_s": 0.0}
    scenario = validate(
        TABLES | {"storm": {"events": 200}, "fault": [*TABLES["fault"], outage]}, Scenario
    )
    assert broken(sound, scenario) == {"triggers"}
    assert broken([*sound, seen.Fired(sound.zero_s, "outage", ("c0", "c1"))], scenario) == {
        "quorum"
    }


def test_a_decision_that_only_a_minority_had_on_disk(sound):
    lost = ruling_of(sound)[0].slot
    votes = [each for each in sound.of(seen.Accepted) if each.slot == lost]
    assert broken(each for each in sound if each not in votes[1:]) == {"quorum"}


def test_a_step_by_a_fenced_generation(sound):
    last = next(step for step in reversed(sound.of(seen.Applied)) if any(step.generations))
    assert broken([*sound, replace(last, generations=(0,) * len(last.ranks))]) == {"fencing"}


def test_a_wrong_state(sound):
    last = sound.of(seen.Applied)[-1]
    lied = seen.History([*sound, replace(last, states=(last.states[0] + 1, *last.states[1:]))])
    assert broken(lied) == {"state"}
    assert not outcome.conclude(SCENARIO, lied).final.state_ok


@pytest.mark.parametrize(
    "expect",
    [
        {"plans": [0, 0]},
        {"full_restarts": [1, 1]},
        {"restarts": {}},
        {"restarts": {"1": [1, 1], "2": [1, 1]}},
        {"final_replicas": 3},
        {
            "incident": [
                {"faults": ["hang"], "accept": ["root:h2", "ambiguous:h2,h3", "unattributed"]}
            ]
        },
        {"incident": [{"faults": ["hang"], "accept": ["root:h2,h3"]}]},
        {"incident": [{"faults": ["hang"], "accept": ["root:h3"], "must_leave": ["h0"]}]},
        {"incident": [{"faults": ["hang"], "accept": ["root:h3"], "must_swap": ["h0", "h3"]}]},
    ],
)
def test_an_expectation_that_is_not_met(sound, expect):
    scenario = validate(TABLES | {"storm": {"events": 200}, "expect": expect}, Scenario)
    assert broken(sound, scenario) == {"expect"}


@pytest.mark.parametrize("a_spare_is_late", [False, True])
def test_a_swapped_host_may_serve_another_replica_as_a_spare(a_spare_is_late):
    """Only for want of a ready one that is unused: with none late, it must stay out."""
    faults = [
        {"id": "first", "kind": "gpu_fatal", "target": ["h3"], "at_s": 1.2},
        {"id": "second", "kind": "gpu_fatal", "target": ["h5"], "at_s": 9.0},
    ]
    late = {"id": "late", "kind": "mgmt_partition", "target": ["spare2"], "at_s": 7.5, "for_s": 2}
    tables = {"name": "reuse", "duration_s": 15, "job": {"spares": 4}}
    tables["fault"] = faults + [late] * a_spare_is_late

    def expecting(key, fault="first"):
        incident = {"faults": [fault], "accept": ["root:h3", "root:h5"], key: ["h2..h3"]}
        return validate(tables | {"expect": {"incident": [incident]}}, Scenario)

    history = run(expecting("must_swap"))
    assert broken(history, expecting("must_swap")) == set()
    assert broken(history, expecting("must_swap", "second")) == {"expect"}
    assert broken(history, expecting("must_leave")) == ({"expect"} if a_spare_is_late else set())


def test_a_journal_resumes_after_a_torn_line(tmp_path):
    path, first, second = tmp_path / "history", seen.Offered(1.0, 5), seen.Offered(2.0, 7)
    with seen.Journal(path, resume=False) as journal:
        journal.add(first)
    with path.open("ab") as file:
        file.write(b'{"type":"Off')
    with seen.Journal(path, resume=True) as journal:
        journal.add(second)
    assert list(seen.History.load(path)) == [first, second]


@pytest.mark.parametrize(
    "incidents",
    [
        [(["a"], ["root:h3"]), (["b"], ["root:h5"])],
        [(["a", "b"], ["root:h3,h5"])],
    ],
)
def test_roots_may_share_a_verdict_or_not(incidents):
    expect = {"incident": [{"faults": faults, "accept": accept} for faults, accept in incidents]}
    for second_s in (1.0, 7.0):
        faults = [
            {"id": "a", "kind": "host_crash", "target": ["h3"], "at_s": 1.0},
            {"id": "b", "kind": "host_crash", "target": ["h5"], "at_s": second_s},
        ]
        scenario = validate({"duration_s": 14.0, "fault": faults, "expect": expect}, Scenario)
        assert check(scenario, run(scenario)) == []
