"""Where things run, and what is refused before anything starts."""

import pytest
from click.testing import CliRunner

from firstfault.cli.main import main
from firstfault.config.cluster import load_config
from firstfault.config.loading import validate
from firstfault.config.writing import dump_toml
from firstfault.job.topology import Topology
from firstfault.sim import outcome
from firstfault.sim.bench import job as benchmark
from firstfault.sim.processes.layout import Layout, packs_needed
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run
from firstfault.wire.peers import Address


@pytest.mark.parametrize("order", ["replica_major", "stage_major"])
def test_pipelines_cross_machines_and_coordinators_have_their_own(order):
    scenario = validate({"job": {"tp": 2, "pp": 4, "dp": 8, "layout": order}}, Scenario)
    layout = Layout(scenario, [Address(f"127.0.1.{n}", 9000) for n in range(1, 9)])
    topology = Topology(layout.job)
    assert [layout.machine_of[name] for name in scenario.coordinators] == [1, 2, 3]
    for replica in range(8):
        hosts = [scenario.hosts[place] for place in topology.places_of(replica)]
        assert {layout.machine_of[host] for host in hosts} == {4, 5, 6, 7}
    assignments = [(host, gpu) for host in (*scenario.hosts, *scenario.spares) for gpu in range(2)]
    assert len({layout.rank_endpoint(*assignment)[0] for assignment in assignments}) == len(
        assignments
    )


def test_the_system_is_told_nothing_of_the_faults():
    fault = {"kind": "gpu_hang", "target": ["h1"], "at_s": 1.0}
    machines = [Address("127.0.0.1", 9000)]
    plain, faulty = (
        validate({}, Scenario),
        validate({"fault": [fault], "clock": {"skew_ms": 9.0}}, Scenario),
    )
    assert Layout(plain, machines).config(None) == Layout(faulty, machines).config(None)


@pytest.mark.parametrize("pods", [{}, {"racks_per_pod": 2}])
def test_it_is_told_of_the_switches_that_the_checker_holds_it_to(tmp_path, pods):
    scenario = validate({"job": {"hosts_per_rack": 2, "standby": 1, "spares": 6} | pods}, Scenario)
    file = tmp_path / "cluster.toml"
    file.write_text(dump_toml(Layout(scenario, [Address("127.0.0.1", 9000)]).config(None)))
    assert load_config(file).job_spec().switches == scenario.switches


def test_only_a_job_that_is_too_big_is_packed():
    assert packs_needed(validate({"job": {"tp": 8, "pp": 2, "dp": 4}}, Scenario)) == 0
    assert packs_needed(validate({"job": {"tp": 8, "pp": 16, "dp": 4096}}, Scenario)) > 0


def test_a_bad_scenario_lists_every_error_and_starts_nothing(tmp_path):
    path = tmp_path / "bad.toml"
    path.write_text('[job]\ndp = 0\n[timing]\nstep = 1\n[[fault]]\nkind = "meteor"\n')
    result = CliRunner().invoke(main, ["sim", "run", str(path), "--out", str(tmp_path / "out")])
    assert result.exit_code == 1
    assert all(key in result.output for key in ("job.dp", "timing.step", "fault[0]"))
    assert not (tmp_path / "out").exists()


def test_a_folder_that_no_run_made_is_left_alone(tmp_path):
    (tmp_path / "quiet.toml").write_text("duration_s = 1")
    (precious := tmp_path / "machine" / "notes.txt").parent.mkdir()
    precious.write_text("mine")
    result = CliRunner().invoke(
        main, ["sim", "run", str(tmp_path / "quiet.toml"), "--out", str(tmp_path)]
    )
    assert result.exit_code == 1
    assert "choose another folder" in result.output
    assert precious.read_text() == "mine"


def test_the_benchmark_times_every_fault_that_it_draws():
    base = {"job": {"coordinators": 5}, "storm": {"events": 50}}
    scenario = validate(benchmark.with_faults(base, benchmark.KINDS, 1, "kill", seed=3), Scenario)
    history = run(scenario)
    result = outcome.conclude(scenario, history)
    assert result.violations == []
    measured = benchmark.samples(scenario, history, result)
    assert {kind: len(rows["verdict"]) for kind, rows in measured.items()} == dict.fromkeys(
        benchmark.KINDS, 1
    )
    lost_s, dropped = zip(*benchmark.charges(scenario, history).values(), strict=True)
    assert sum(dropped) == result.cost.replica_steps_dropped
    assert sum(lost_s) == pytest.approx(result.cost.lost_s, abs=0.01)
