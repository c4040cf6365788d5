"""`firstfault bench time` says where a run's time went."""

import asyncio

import pytest

from firstfault.sim import history as seen
from firstfault.sim.bench.phases import Timeline
from firstfault.sim.bench.spread import bucket, quantile_of_buckets
from firstfault.sim.checker.run import Run
from firstfault.sim.processes.recorder import Recorder
from firstfault.sim.scenario import load
from firstfault.sim.virtual import run as virtual
from tests.harness.test_real_processes import SCENARIOS, firstfault, run
from tests.virtual.scenes import fault, scene


def test_merged_hosts_keep_their_own_times_and_merged_counts_add_up():
    async def merged():
        kept = []
        recorder = Recorder(kept.extend, 1.0)
        recorder.add(seen.Passed(5.25, "told", 1, ("h1", "h2"), (0, 10)))
        recorder.add(seen.Passed(5.0, "told", 1, ("h0",), (0,)))
        recorder.add(seen.Timed(5.0, "bulk", {3: 1, 4: 2}))
        recorder.add(seen.Timed(5.1, "bulk", {4: 5}))
        recorder.flush()
        return kept

    assert asyncio.run(merged()) == [
        seen.Passed(5.0, "told", 1, ("h1", "h2", "h0"), (250, 260, 0)),
        seen.Timed(5.0, "bulk", {3: 1, 4: 7}),
    ]


def test_a_percentile_is_never_below_the_truth_and_less_than_a_fifth_above():
    counts = {bucket(0.004): 98, bucket(0.3): 1, bucket(7.0): 1}
    for share, true_s in ((0.5, 0.004), (0.99, 0.3), (1.0, 7.0)):
        assert true_s <= quantile_of_buckets(counts, share) < 1.2 * true_s


@pytest.mark.processes
def test_every_host_is_timed_in_each_phase_of_a_recovery(tmp_path):
    out, ran = run("gpu_fatal", 2, tmp_path)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    scenario = SCENARIOS / "gpu_fatal.toml"
    history = seen.History.load(out / seen.FILE_NAME)
    (recovery,) = Timeline(Run(load(scenario), history)).recoveries
    times = {name: phase.finished_s for name, phase in recovery.phases.items()}
    survivors = {"h0", "h1", "h4", "h5", "h6", "h7"}
    assert times["view delivered"].keys() == times["regroup"].keys() == survivors
    assert times["restart"].keys() == times["rejoin"].keys() == {"spare0", "spare1"}
    assert times["verdict"].keys() == {"c0", "c1", "c2"}
    assert all(0 < times["regroup"][host] <= times["step committed"][host] for host in survivors)
    for spent in history.of(seen.Spent):
        assert spent.step == 1 or spent.seconds["computing"] > 0
    assert {"agents", "ranks", "c0", "c0.0"} <= history.of(seen.Used)[-1].roles.keys()
    shown = firstfault("bench", "time", scenario, out)
    assert shown.returncode == 0, shown.stderr
    assert "| Phase | gpu_fatal (1) |" in shown.stdout


def test_an_error_on_every_rank_is_timed_from_the_error_and_through_repeated_steps():
    scenario = scene(
        {"id": "raise", "kind": "common_cause", "at_s": 2.1},
        fault("gpu_fatal", "h3", at_s=10),
        duration_s=14,
    )
    history = virtual.run(scenario)
    for each in history.of(seen.Applied):
        history.add(seen.Passed(each.at_s, "stepped", each.step, ("h0",), (0,)))
    ran = Run(scenario, history)
    error, _ = Timeline(ran).recoveries
    first_s = {name: min(phase.finished_s.values()) for name, phase in error.phases.items()}
    assert error.hit.at_s == history.of(seen.Struck)[0].at_s - ran.zero_s
    assert 0 < first_s["verdict"] <= first_s["plan"] < first_s["step committed"]
    assert first_s["rejoin"] == first_s["step committed"]


def test_a_run_in_virtual_time_is_refused(tmp_path):
    seen.History([seen.Finished(0.0, "virtual", 0)]).save(tmp_path / seen.FILE_NAME)
    shown = firstfault("bench", "time", SCENARIOS / "gpu_fatal.toml", tmp_path)
    assert shown.returncode and "only from real processes" in shown.stderr
