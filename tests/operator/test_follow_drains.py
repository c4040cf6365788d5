"""The script that follows Slurm's drains, with stand-ins for `sinfo` and for the cluster."""

import json
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from firstfault.report.models import Against, HostRow
from tests.operator.staged import run

SCRIPT = Path(__file__).parents[2] / "deploy/slurm/follow_drains.py"
REASON = "Slurm is draining it"
EVICT = f"evict --yes --wait=0 --reason {REASON}"
PROGRAMS = {
    "sinfo": 'case "$*" in *--all*) cat drained;; esac',  # as in a partition that is closed
    "firstfault": 'if [ -e "$1.json" ]; then cat "$1.json"; else echo "$@"; fi',
}


@pytest.fixture
def follow(tmp_path, url):
    """Replicas of two hosts on h0 to h3, and three ready spares. Gives the commands that it ran."""

    def calls(*drained, against=None, standing="holding", **status):
        rows = [HostRow(f"h{n}", standing, n, (n // 2,), "", 0, "") for n in range(4)]
        for host, texts in ({"s0": (), "s1": (), "s2": ()} | (against or {})).items():
            reasons = tuple(Against("eviction", text, 0) for text in texts)
            rows.append(HostRow(host, "spare", None, (), "", 0, "", reasons))
        usual = json.loads(run("status", "--json").stdout)
        usual |= {"elastic": True, "condition": "training", "ready_spares": ["s0", "s1", "s2"]}
        usual |= {"paused": False}
        (tmp_path / "status.json").write_text(json.dumps(usual | status))
        (tmp_path / "hosts.json").write_bytes(msgspec.json.encode(rows))
        (tmp_path / "drained").write_text("".join(f"{line}\n" for line in drained))
        for name, body in PROGRAMS.items():
            (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
            (tmp_path / name).chmod(0o755)
        env = {"PATH": f"{tmp_path}:{os.defpath}"}
        said = subprocess.check_output([sys.executable, SCRIPT], cwd=tmp_path, env=env, text=True)
        return said.splitlines()

    return calls


def test_as_many_nodes_are_left_as_there_are_spares_that_do_not_drain(follow):
    drained = (f"{node} firmware" for node in ("h0", "h1", "h3", "s0", "other"))
    assert follow(*drained) == [f"{EVICT} h0 h1 s0"]


def test_a_drain_never_costs_the_job_a_replica_or_its_spares(follow):
    assert follow("h1 firmware", "s0 firmware", "s1 firmware", "s2 firmware") == []
    assert follow("s0 firmware") == []
    assert follow("h1 firmware", elastic=False) == []
    assert follow("h1 firmware", standing="evicted") == []
    assert follow("h1 firmware", paused=True) == []
    assert follow("h1 firstfault 12") == []


def test_it_releases_only_what_it_evicted_once_slurm_has_resumed_it(follow):
    against = {"a": [REASON], "b": [REASON], "c": ["a fan"], "d": [REASON, "Xid 79"]}
    assert follow("b firmware", against=against) == [f"release --eviction {REASON} a d"]
