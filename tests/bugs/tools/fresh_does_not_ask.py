"""Promise O7: `start --fresh` asks first, and needs --yes without a terminal.

After a restore by the runbook, it asks nothing, and gives up the folder's checkpoints for good.
--control: no restore. It exits 2.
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
    site.need("more", lambda: (site.status().get("checkpoint_step") or 0) >= 80)
    site.must("stop", "--yes")
    if not CONTROL:
        site.shut_down("c0")
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        site.start("c0")
        site.need("the loss shows", lambda: site.status().get("quorum", {}).get("needs_recover"))
        site.must("recover", "--yes")
    code, _ = site.show("start", "--fresh")
    if code == 0:
        site.must("stop", "--yes")
    site.must("start")
    step = site.need("a step", lambda: site.status()["step"])
    return (
        code != 2,
        f"exit {code} without --yes; a plain `start` then trains at step {step}, of over 80",
    )


run(lambda: Site(1, ["h0"], TRAIN, job=JOB), scenario)
