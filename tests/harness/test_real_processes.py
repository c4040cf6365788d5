"""Every shipped scenario, through the command that users run, as real processes."""

import contextlib
import json
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

pytestmark = pytest.mark.processes

SCENARIOS = Path(__file__).parents[2] / "scenarios"
SMALL = sorted(path.stem for path in SCENARIOS.glob("*.toml") if "tessellate" not in path.stem)
PACKED = ["harmless", "host_crash", "host_freeze", "stale_rejoin"]
COMMAND = [sys.executable, "-m", "firstfault"]


def firstfault(*arguments):
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=600)


def run(name, packs, folder):
    out = folder / "out"
    return out, firstfault("sim", "run", SCENARIOS / f"{name}.toml", "--out", out, "--packs", packs)


@pytest.mark.parametrize(("name", "packs"), [*((n, 0) for n in SMALL), *((n, 2) for n in PACKED)])
def test_scenario_passes(tmp_path, name, packs):
    out, result = run(name, packs, tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.splitlines()[-1].startswith("ok: ")
    outcome = json.loads((out / "outcome.json").read_text())
    job = tomllib.loads((SCENARIOS / f"{name}.toml").read_text()).get("job", {})
    assert outcome["rank_processes"] == (packs or 16 + 4 * job.get("standby", 0))
    assert ("packed" in result.stdout) == bool(packs)
    assert outcome["final"]["state_ok"]
    assert outcome["events"]["acknowledged"] > 0
    assert "Traceback" not in (out / "machine" / "processes.log").read_text()


def test_outcome_has_the_documented_shape_and_its_bundle_replays(tmp_path):
    out, _ = run("gpu_fatal", 0, tmp_path)
    outcome = json.loads((out / "outcome.json").read_text())
    (verdict,), (plan,), (fault,) = outcome["verdicts"], outcome["plans"], outcome["faults"]
    assert (fault["id"], fault["hosts"]) == ("gpu", ["h3"])
    assert (verdict["epoch"], verdict["hosts"], verdict["cites"]) == (1, ["h3"], ["gpu"])
    assert (plan["epoch"], plan["scope"], plan["replicas"]) == (1, "partial", [1])
    assert outcome["restarts"] == {"1": 1}
    assert outcome["steps_at_s"][0] == 0
    assert outcome["events"]["offered"] >= outcome["events"]["acknowledged"] >= 10_000
    assert outcome["final"]["hosts"] == ["h0", "h1", "h4", "h5", "h6", "h7", "spare0", "spare1"]
    replayed = firstfault("replay", out / verdict["bundle"], "--json")
    assert replayed.stdout == (out / verdict["bundle"] / "verdict.json").read_text()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_harness(tmp_path, ending):
    scenario = tmp_path / "frozen.toml"
    scenario.write_text(
        'duration_s = 600\n[[fault]]\nkind = "host_freeze"\ntarget = ["h1"]\nat_s = 0\n'
        '[[fault]]\nkind = "coord_stall"\ntarget = ["c1"]\nat_s = 0\n'
    )
    harness = psutil.Popen([*COMMAND, "sim", "run", scenario, "--out", tmp_path / "out"])
    try:
        deadline_s = time.monotonic() + 120
        while sum(_status(child) == psutil.STATUS_STOPPED for child in harness.children(True)) < 6:
            assert time.monotonic() < deadline_s
            time.sleep(0.1)
        children = harness.children(recursive=True)
        harness.send_signal(ending)
        assert harness.wait(60) != 0
    finally:
        if harness.poll() is None:
            harness.kill()
    assert len(children) > 30
    while any(_status(child) not in (None, psutil.STATUS_ZOMBIE) for child in children):
        assert time.monotonic() < deadline_s
        time.sleep(0.1)
    assert not (tmp_path / "out" / "outcome.json").exists()


def _status(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status()


def test_a_scenario_spans_machines_over_tls(tmp_path):
    """Six loopback addresses stand for machines: one directs, three coordinate, two train."""
    common = [SCENARIOS / "coord_crash.toml", "--machines", "127.63.1.[1-6]"]
    keys = ["--credentials", tmp_path / "keys"]
    assert firstfault("sim", "keys", *common, *keys).returncode == 0

    def share(number):
        out = tmp_path / "shares" / str(number)
        return firstfault("sim", "share", *common, *keys, "--machine", number, "--out", out)

    with ThreadPoolExecutor(6) as pool:
        for result in pool.map(share, range(6)):
            assert result.returncode == 0, result.stderr
    merged = firstfault("sim", "merge", *common, tmp_path / "shares", "--out", tmp_path / "merged")
    assert merged.returncode == 0, merged.stdout + merged.stderr
    outcome = json.loads((tmp_path / "merged" / "outcome.json").read_text())
    assert outcome["rank_processes"] == 16
    assert [verdict["hosts"] for verdict in outcome["verdicts"]] == [["h3"]]


def test_demo_tells_the_whole_story():
    result = firstfault("demo")
    assert result.returncode == 0, result.stdout + result.stderr
    for part in (
        "FAULT gpu_fatal on h5",
        "attributed h5",
        "restart replica 2",
        "The standby took the empty seat",
        "rejoined",
        "equal to",
    ):
        assert part in result.stdout
