"""The runbook and the deployment guide, worked through on `firstfault up`."""

import json
import signal
from contextlib import ExitStack

import pytest

from tests.operator.live import Site
from tests.operator.staged import PATIENCE_S, run, until

pytestmark = pytest.mark.processes

NEXT_JOB = """
[job]
name = "second"
elastic = true
pp = 2
dp = 2
ranks_per_host = 1
hosts = "h[2-3], spare[0-1]"
spares = "h[0-1]"
{more}
[timing]
step_s = 0.2
collective_timeout_s = 3
resync_s = 0.3

[policy]
observe_only = {observe}
"""


@pytest.fixture
def site(tmp_path):
    with ExitStack() as stack:
        yield Site(tmp_path, stack)


def test_an_incident_maintenance_and_a_post_mortem(site, tmp_path):
    site("pause --reason upgrade")
    site.break_gpu("h3")
    site.wait_for(incidents=1)
    assert "Incident 1 has no plan" in site("status", code=4)
    site("resume")
    until(lambda: site.read("explain")["incident"]["status"] == "recovered")
    assert "fallen off the bus" in site("explain")
    assert "fallen off the bus" in site("events --host h3 --lane urgent --grep XID")
    assert site.confirmed("hosts -s quarantined --hostlist") == "h3\n"
    assert "h2 was not blamed" in site("why h2")

    site.wait_for(ready_spares=["h2"])
    site(f"evict h0 --yes --wait {PATIENCE_S}")
    site(f"evict h4 --yes --wait {PATIENCE_S}")
    assert "No host is free for replica 2" in site("status", code=4)
    site("release h0")
    site.wait_for(condition="training")
    site(f"restart --full --reason drill --yes --wait {PATIENCE_S}")
    assert "drill" in site("history")

    live = site.read("incidents")
    site.up.send_signal(signal.SIGINT)
    site.up.wait()
    site("status", code=3)
    data = site.config.coordinator("c1").data
    assert json.loads(run("incidents", "-d", data, "--json").stdout) == live
    assert run("export", "-d", data, "-o", tmp_path / "ticket").exit_code == 0
    replayed = run("replay", tmp_path / "ticket", "--json").stdout_bytes
    assert replayed == (tmp_path / "ticket" / "verdict.json").read_bytes()


def test_a_spare_leaves_the_pool_for_good_and_keeps_its_record(site):
    site("spares add typo")
    site.wait_for(unheard=["typo"])
    site.break_gpu("spare1")
    site.wait_for(spares=["spare0", "typo"])
    assert "first evict h0" in site("spares remove typo h0", code=1)
    site("spares remove typo spare0 spare1")
    site.wait_for(spares=[], ready_spares=[], unheard=[])
    assert "does not know typo" in site("spares remove typo", code=1)

    site.break_gpu("h3")
    site.wait_for(parked=[1])
    site("spares add spare0 spare1")
    site.wait_for(condition="training")
    assert site.confirmed("hosts -s quarantined --hostlist") == "h3,spare1\n"
    assert "removed from the spare pool" in site("history")


def test_a_job_is_stopped_resubmitted_and_terminated(site, tmp_path):
    site("evict h5 --yes --wait 0")
    site.wait_for_steps()
    site(f"stop --yes --wait {PATIENCE_S}")
    stopped = site.read("status")
    job = tmp_path / "next.toml"
    job.write_text(NEXT_JOB.format(more='code = "another digest"', observe="false"))
    site(f"start {job}", code=1)

    job.write_text(NEXT_JOB.format(more="", observe="false"))
    assert f"begins at step {stopped['checkpoint_step']}" in site(
        f"start {job} --wait {PATIENCE_S}"
    )
    site.wait_for_steps()
    now = site.read("status")
    assert (now["job"], now["training"], now["epoch"]) == ("second", 2, stopped["epoch"] + 1)
    assert [row["host"] for row in now["aside"]] == ["h5"]

    last_port = max(site.config.coordinator("c2").urgent_ports)
    for port, rank in site.listeners().items():
        if port > last_port:
            rank.terminate()
    ended = site.wait_for(condition="ended")
    assert ("terminated" in ended["headline"], ended["incidents"], ended["epoch"]) == (
        True,
        0,
        now["epoch"],
    )

    job.write_text(NEXT_JOB.format(more="", observe="true"))
    site(f"start {job} --wait {PATIENCE_S}")
    site.break_gpu("h2")
    observed = site.wait_for(incidents=1)
    assert "would have opened" in observed["last_incident"]["action"]
    assert (observed["epoch"], observed["aside"]) == (now["epoch"] + 1, now["aside"])


def test_coordinators_are_restarted_and_recovered_under_a_running_job(site):
    for name in site.config.names:
        site.kill_coordinator(name)
        site.wait_for_steps()
        site.start_coordinator(name)
        until(lambda: run("doctor", "-c", site.path).exit_code == 0)
    site.wait_for(incidents=0, epoch=0)

    site.kill_coordinator("c0", "c1")
    site.break_gpu("h1")
    site.start_coordinator("c1")
    until(lambda: site.read("status")["quorum"]["needs_recover"])
    assert "firstfault recover" in site("status", code=4)
    site.wait_for(incidents=0)
    site("recover --yes")
    site.wait_for(incidents=1, epoch=1, condition="training")
    assert "recover" in site("history")
