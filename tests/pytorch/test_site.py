"""An elastic job under agents of its own, and a coordinator that outlives it."""

import json
import os
import re
import signal
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from firstfault.cli.run import local
from firstfault.config.writing import dump_toml
from tests.run.conftest import until

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(not find_spec("torch"), reason="needs the torch extra"),
]

JOB = Path(__file__).with_name("job.py")
HOSTS = ["h0", "h1", "h2"]
FIRSTFAULT = [sys.executable, "-m", "firstfault"]


class Site:
    def __init__(self, folder):
        self.folder, self.config = folder, folder / "firstfault.toml"
        job = {"dp": 3, "ranks_per_host": 1, "hosts": HOSTS, "spares": [], "elastic": True}
        timing = {"step_s": 0.5, "collective_timeout_s": 600.0, "resync_s": 60.0}
        tables = local.tables(job, None, {"kernel_log": "kern.log"}) | {"timing": timing}
        self.config.write_text(dump_toml(tables))

    def agent(self, host):
        command = ["agent", "-c", self.config, "--host", host, "--", sys.executable, JOB]
        return subprocess.Popen([*FIRSTFAULT, *command, self.folder])

    def do(self, *words):
        subprocess.run([*FIRSTFAULT, *words, "-c", self.config, "--yes"], check=True)

    def said(self, rank, generation=0):
        logs = self.folder.rglob(f"rank-{rank}-g{generation}.log")
        text = "".join(log.read_text() for log in logs)
        return [json.loads(fact) for fact in re.findall(r"job: (\{.*\})", text)]


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    with local.coordinator(site.config, tmp_path / "coordinator.log"):
        site.agents = [site.agent(host) for host in HOSTS]
        try:
            yield site
        finally:
            for agent in site.agents:
                agent.send_signal(signal.SIGCONT)
            subprocess.run([*FIRSTFAULT, "stop", "--now", "--yes", "-c", site.config], check=False)
            for agent in site.agents:
                agent.terminate()
                agent.wait()


def test_members_that_hear_no_coordinator_take_a_replica_back_and_later_jobs_resume(site):
    victim = until(lambda: site.said(2)[10:])[0]["pid"]
    for agent in site.agents[:2]:
        agent.send_signal(signal.SIGSTOP)
    os.kill(victim, signal.SIGKILL)
    assert until(lambda: site.said(2, generation=1)[3:])[0]["members"] == [0, 1, 2]
    for agent in site.agents[:2]:
        agent.send_signal(signal.SIGCONT)

    site.do("stop")
    stopped_at = site.said(0)[-1]["step"]
    site.do("start", site.config)
    assert until(lambda: site.said(0, generation=2))[0]["step"] == stopped_at
    site.do("stop")
    site.do("start", site.config, "--fresh")
    assert until(lambda: site.said(0, generation=3))[0]["step"] == 0
