"""Promise C4: without --fresh, `start` refuses a job whose checkpoints have vanished.

After an outage the ledger is restored by the runbook, from a backup that knows a checkpoint. The checkpoints' storage
is not mounted yet, so its mount point is empty.
--control: no restore.
"""

import shutil

from rig import CONTROL, TRAIN, Site, run

JOB = {"hosts": "h0", "dp": 1, "ranks_per_host": 1, "elastic": True}


def scenario(site):
    data, backup = site.dir / "data" / "c0", site.dir / "backup"
    site.up()
    site.start("h0")
    site.need("a checkpoint", lambda: site.status().get("checkpoint_step"))
    site.shut_down("c0")
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("*.sock"))
    site.up()
    site.need("more", lambda: (site.status().get("checkpoint_step") or 0) >= 60)
    site.must("stop", "--yes")
    if not CONTROL:
        site.shut_down("c0")
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        site.start("c0")
        site.need("the loss shows", lambda: site.status().get("quorum", {}).get("needs_recover"))
        site.must("recover", "--yes")
    (site.dir / "ck").rename(site.dir / "not-mounted")
    (site.dir / "ck").mkdir()
    code, _ = site.show("start")
    site.show("status")
    return code == 0, f"`start` exited {code}, and the job is {site.status()['condition']}"


run(lambda: Site(1, ["h0"], TRAIN, job=JOB), scenario)
