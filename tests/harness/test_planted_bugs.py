"""The checker must catch a broken system. Every process is forked from here, bug included."""

import pytest

from firstfault.config.loading import validate
from firstfault.rank import checkpoints
from firstfault.rank.fence import Fence
from firstfault.sim.checker import check
from firstfault.sim.processes import layout, run
from firstfault.sim.scenario import Scenario
from firstfault.store.logfile import LogFile

pytestmark = pytest.mark.processes

GPU = {"id": "gpu", "kind": "gpu_fatal", "target": ["h3"], "at_s": 0.2}


def broken_checks(folder, duration_s, *faults):
    scenario = validate({"duration_s": duration_s, "fault": list(faults)}, Scenario)
    history = run.run(layout.on_this_machine(scenario), folder)
    return {violation.partition(":")[0] for violation in check(scenario, history)}


def test_acknowledging_before_the_sync(tmp_path, monkeypatch):
    append = LogFile.append

    def skip_the_sync_of_evidence(self, records, sync=True, **options):
        append(self, records, sync and self.path.name == "ledger.log", **options)

    monkeypatch.setattr(LogFile, "append", skip_the_sync_of_evidence)
    outage = {
        "kind": "coord_crash",
        "target": ["all"],
        "power_loss": True,
        "on": "root_acked",
        "of": "gpu",
    }
    assert "durability" in broken_checks(tmp_path, 1.0, GPU, outage)


def test_no_fence(tmp_path, monkeypatch):
    monkeypatch.setattr(Fence, "refuse", lambda self, sender: "")
    monkeypatch.setattr(checkpoints, "outdated", lambda view, replica, generation: "")
    zombies = {"kind": "stale_rejoin", "target": ["h2", "h3"], "on": "recovered", "of": "gpu"}
    # A forged gradient goes into a sum only if the true one is not there by then.
    late = {"kind": "straggler", "target": ["holder:h3"], "factor": 1.5}
    late |= {"on": "recovered", "of": "gpu"}
    assert {"fencing", "state"} <= broken_checks(tmp_path, 5.0, GPU, zombies, late)
