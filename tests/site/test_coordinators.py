"""Coordinators are lost, restarted, added, moved and retired, and the job trains on."""

import json
import shutil
import tomllib

import pytest

from firstfault.config.writing import dump_toml
from tests.site.cluster import XID_79

pytestmark = pytest.mark.job


def start_at(site, name, port):
    """Lists it in the operator's file, and starts it on an empty disk. Agents' files stay old."""
    path = site.folder / "firstfault.toml"
    tables = tomllib.loads(path.read_text())
    table = {"name": name, "host": site.network.coordinators[0], "port": port, "data": f"d{port}"}
    listed = {each["name"]: each for each in tables["coordinator"]} | {name: table}
    path.write_text(dump_toml(tables | {"coordinator": list(listed.values())}))
    (site.folder / f"credentials/coordinator/{name}.pem").unlink(missing_ok=True)
    site.command("init")
    site._spawn(f"{name}-{port}", None, "coordinator", "--name", name)
    site.until(f"{name} answers", lambda: status_at(site, port))


def status_at(site, port):
    endpoint = ("-e", f"{site.network.coordinators[0]}:{port + 1}", "--credentials", "credentials")
    return json.loads(site.command("status", "--json", *endpoint, statuses=(0, 3, 4)) or "{}")


def test_a_bare_majority_restarts_then_every_other_coordinator_is_changed(start):
    site = start(pp=1)
    site.kill_hosts("c2")
    site.until("c2 is covered for", lambda: site.status()["quorum"]["excused"] == "c2")
    site.kill_hosts("c1")
    shutil.rmtree(site.folder / "data" / "c1")
    site._spawn("c1", None, "coordinator", "--name", "c1")
    site.kill_rank("h0")
    site.until("two of three give a verdict", lambda: site.named() == [["h0"]])
    site.is_well()

    site.command("coordinators", "retire", "c1", "--json", statuses=(1,))  # c0 would be alone
    start_at(site, "c2", 7450)
    site.command("coordinators", "move", "c2")
    start_at(site, "c3", 7460)
    site.command("coordinators", "add", "c3")
    site.command("coordinators", "retire", "c1")
    start_at(site, "c2", 7470)
    site.command("coordinators", "move", "c2")  # this time the old one runs on
    site.until("it knows", lambda: "ledger has c2" in str(status_at(site, 7450)["attention"][:1]))
    outsider = ("-e", f"{site.network.coordinators[0]}:7451", "--credentials", "credentials")
    site.command("pause", *outsider, statuses=(3,))

    site.kill_agent("h1")
    site.start_agent("h1")
    for port in (7460, 7470):
        site.until("all agents are heard", lambda p=port: not status_at(site, p)["unheard"])
    site.log_kernel("h1", XID_79)
    site.until("a verdict", lambda: site.named() == [["h0"], ["h1"]])
    site.is_well()
    site.ask("/v1/events", {"host": "h2", "id": "1", "lines": ["acknowledged by the new list"]})
    assert site.restarted() == [0, 1]
    listed = json.loads(site.command("coordinators", "list", "--json"))
    assert [(each["name"], each["state"]) for each in listed] == [
        (name, "voting") for name in ("c0", "c2", "c3")
    ]
