"""Promise U7: after a restore and `recover`, "agents tell of their fatal records again".

After the backup, a GPU of h1 falls off the bus. No rank is known to use it, so the record is only noted. The ledger is
restored by the runbook, which ends the job. A noted host "is quarantined when the job ends" (docs/pool.md).
--control: no restore; `stop` ends the job.
"""

import shutil

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1}


def scenario(site):
    data, backup = site.dir / "data" / "c0", site.dir / "backup"
    site.up()
    site.start(*site.hosts)
    site.need("ranks", lambda: len(site.ranks()) == 2)
    site.shut_down("c0")
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("*.sock"))
    site.up()
    site.log_kernel("h1", XID.replace("3b", "5e"))
    site.need("it is noted", lambda: site.host("h1").get("against"))
    if CONTROL:
        site.must("stop", "--yes")
    else:
        site.shut_down("c0")
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        site.start("c0")
        site.need("the loss shows", lambda: site.status().get("quorum", {}).get("needs_recover"))
        site.must("recover", "--yes")
    against = site.wait(lambda: site.host("h1")["against"], 40)
    for words in (["status"], ["hosts"], ["why", "h1"], ["start", "--wait", 0]):
        site.show(*words)
    return not against, f"against h1: {against}"


run(lambda: Site(1, ["h0", "h1"], job=JOB), scenario)
