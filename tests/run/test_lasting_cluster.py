"""`firstfault agent` and `firstfault run --config`, with a coordinator that outlives them."""

import subprocess
import sys

import psutil
import pytest

from firstfault.cli.run import local
from firstfault.config.writing import dump_toml
from tests.run.conftest import until

SCRIPT = """
import os, pathlib, time
pathlib.Path(f"{folder}/pid{{os.environ['RANK']}}").write_text(str(os.getpid()))
while not os.path.exists("{folder}/enough"):
    time.sleep(0.05)
"""


@pytest.mark.processes
def test_an_agent_that_is_ended_leaves_its_rank_training(run, tmp_path):
    script, config = tmp_path / "train.py", tmp_path / "firstfault.toml"
    script.write_text(SCRIPT.format(folder=tmp_path))
    job = {"dp": 2, "ranks_per_host": 1, "hosts": ["h0", "h1"], "spares": [], "elastic": False}
    tables = local.tables(job, None, {"kernel_log": "kern.log"})
    timing = {"step_s": 0.5, "collective_timeout_s": 3.0, "resync_s": 300.0}
    config.write_text(dump_toml(tables | {"timing": timing}))
    command = [
        sys.executable,
        "-m",
        "firstfault",
        "agent",
        "-c",
        config,
        "--host=h1",
        "--",
        sys.executable,
        script,
    ]

    with local.coordinator(config, tmp_path / "coordinator.log"):
        first, agent = run("--config", config, "--node-rank=0", script), subprocess.Popen(command)
        try:
            pid = until(lambda: (tmp_path / "pid1").exists() and (tmp_path / "pid1").read_text())
            children = psutil.Process(agent.pid).children()
            (stand_in,) = (each for each in children if "stand-in.pid" in " ".join(each.cmdline()))
            agent.terminate()
            assert agent.wait() == 0
            until(lambda: stand_in.net_connections("udp"))  # it holds the port that the next needs
            assert psutil.Process(int(pid)).status() != psutil.STATUS_ZOMBIE
            second = run("--config", config, "--host=h1", script)
            until(lambda: len(psutil.Process(second.process.pid).net_connections("udp")) == 2)
            assert (tmp_path / "pid1").read_text() == pid
            second.process.terminate()
            first.process.terminate()
            assert (first.wait(), second.wait()) == (143, 143)
            assert "Verdict" not in first.output
        finally:
            agent.kill()
            (tmp_path / "enough").touch()
