"""A site upgrades one process at a time, to a next release that is planted here."""

import ast
import re
import shutil
from pathlib import Path

import pytest

import firstfault
from firstfault.wire.frames import VERSION

pytestmark = pytest.mark.job

SENT = ("wire/messages.py", "ledger/messages.py", "store/messages.py", "store/repair.py")
SENT += ("wire/members.py", "evidence/batch.py", "records.py")


def plant_release(folder, oldest):
    """It speaks the next protocol, in which every message and record has one more field."""
    package = shutil.copytree(Path(firstfault.__file__).parent, folder / "firstfault")
    for path in (package / name for name in SENT):
        tree = ast.parse(path.read_text())
        for found in (node for node in tree.body if isinstance(node, ast.ClassDef)):
            bases = {getattr(base, "id", "") for base in found.bases}
            if bases & {"Struct", "_Body", "_Record"} and not found.name.startswith("_"):
                found.body += ast.parse("planted: int = 7").body
        path.write_text(ast.unparse(tree))
    text = (package / "wire/frames.py").read_text()
    for name, number in (("VERSION", VERSION + 1), ("OLDEST_VERSION", oldest)):
        text = re.sub(rf"(?m)^{name} = \d+", f"{name} = {number}", text)
    (package / "wire/frames.py").write_text(text)
    return str(folder)


def restart_coordinator(site, name):
    site.kill_hosts(name)
    site._spawn(name, None, "coordinator", "--name", name)


def is_sound(site):
    status = site.status()
    states = {member["state"] for member in status["quorum"]["members"]}
    return states == {"voting"} and not any("Do not take" in note for note in status["notes"])


def test_faults_get_their_verdicts_at_each_stage(start, tmp_path, monkeypatch):
    site = start(pp=1, spares=3)

    monkeypatch.setenv("PYTHONPATH", plant_release(tmp_path / "too-new", oldest=VERSION + 1))
    site.kill_agent("s2")
    site.start_agent("s2")
    for log, advice in (("c0", "upgrade this one"), ("s2", "upgrade c")):
        path = site.folder / f"{log}.log"
        site.until(f"{log} says why", lambda p=path, a=advice: a in p.read_text())

    monkeypatch.setenv("PYTHONPATH", plant_release(tmp_path / "next", oldest=VERSION))
    faults = []
    for coordinators, agents, host in (
        (["c0"], ["s0", "s2"], "h0"),  # the new release proposes, and the old reads its records
        (["c1", "c2"], ["h2"], "h1"),
    ):
        for name in coordinators:
            restart_coordinator(site, name)
            site.until("c0 is in a quorum", site._is_healthy)
            site.until("all are sound", lambda: site.trains(steps=2) or is_sound(site))
        for name in agents:
            site.kill_agent(name)
            site.start_agent(name)
        site.trains()
        site.kill_rank(host)
        faults.append([host])
        site.until(f"{host} is named", lambda: site.named() == faults)
        site.is_well()
    assert site.restarted() == [0, 1]
    assert b"planted" in site.ask("/v1/ledger?since=0").content
