"""Lines that a sound host could have left get it tested, and never call it broken."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.api import posting
from firstfault.evidence.batch import seal
from firstfault.evidence.events import REPEATED
from firstfault.job.diagnosis import Conclusion
from firstfault.report.models import Posted
from tests.agent.driver import Driver
from tests.agent.test_unproven_records import UNKNOWN_XID
from tests.decider.site import Site


def conclude(site, host, outcome):
    diagnoses = site.state.hosts.diagnoses
    if not diagnoses.is_testing(host):
        site.choose(records.Diagnose((host,), (), {host: 1}))
    site.choose(records.Diagnosed(diagnoses.count, {host: Conclusion(outcome, "")}))


@pytest.mark.parametrize("host", ["h3", "spare1"])
def test_a_repeated_record_gets_one_verdict_and_its_host_a_test(host):
    site = Site.training(spares=4)
    site.post(host, slot=(slot := site.state.slot), signature=REPEATED)
    site.wait(3)
    assert (site.state.aside[host].standing, host in site.state.places) == ("suspect", False)
    conclude(site, host, "passed")
    site.post(host, slot=slot, signature=REPEATED)  # as a coordinator reads it at its start
    site.wait(3)
    verdicts = [(each.verdict.hosts, each.verdict.claim) for each in site.state.incidents]
    assert (verdicts, site.state.aside) == ([((host,), "origin")], {})


def test_it_hides_no_new_record():
    site = Site.training(spares=4)
    site.post("h3", signature=REPEATED)
    site.wait(1)
    site.post("h3")
    site.wait(1)
    assert site.state.aside["h3"].standing == "quarantined"


def test_with_no_job_it_only_makes_a_suspect():
    site = Site.training()
    site.stop()
    site.post("h3", signature=REPEATED)
    site.wait(3)
    assert [each.kind for each in site.state.standings.reasons["h3"]] == ["doubt"]


@pytest.mark.parametrize("record", [{"signature": REPEATED}, {"kind": "nvlink_error"}])
def test_an_evicted_host_gets_one_verdict_for_it_though_it_is_not_tested(record):
    site = Site.training()
    site.ask(records.Evict(("spare1",)))
    site.post("spare1", **record)
    site.wait(5)
    assert len(site.state.incidents) == 1


def logged(slot):
    agent = Driver.training()
    agent.do("on_lines", [UNKNOWN_XID])
    agent.wait(1)
    return [replace(event, slot=slot) for event in agent.events() if event.text == UNKNOWN_XID]


def posted(slot):
    return posting.events(Posted(id="a", host="h0", lines=(UNKNOWN_XID,)), 0, slot, 0)


@pytest.mark.parametrize("events", [logged, posted])
def test_an_unknown_xid_gets_its_host_tested_once_it_is_idle(events):
    site = Site.training(spares=4)
    (urgent,) = (event for event in events(site.state.slot) if event.lane == "urgent")
    for host in ("h0", "spare0"):
        site._decider.on_batch(seal([replace(urgent, host=host)]), site._now())
    site.wait(3)
    diagnoses = site.state.hosts.diagnoses
    assert diagnoses.is_testing("spare0") and diagnoses.in_doubt == {"h0"}
    assert not (site.state.aside or len(site.state.plans) or len(site.state.incidents))
    site.stop()
    site.wait(3)
    assert diagnoses.is_testing("h0")
