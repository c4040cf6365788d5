"""Promises O2 and S9: on a machine that missed a step of a change of credentials, `doctor` gives the cause.

A host gets the files of `trust`, and is off for `issue` and `drop`. Every coordinator refuses it.
`doctor` on that host says that all is well, and exits 0.
--control: the host misses `trust` too.
"""

import shutil
import socket
import time

from folders import Folders
from rig import CONTROL, run

ME = socket.gethostname().partition(".")[0]  # `doctor` checks the host that has the machine's name
JOB = {"hosts": "h0", "spares": ME, "dp": 1, "ranks_per_host": 1}


def scenario(site):
    site.up()
    site.give(ME)
    # The coordinator is on loopback, so `doctor` looks for its certificate on this host too.
    shutil.copytree(
        site.dir / "credentials/coordinator", site.dir / f"credentials-{ME}/coordinator"
    )
    site.start("h0")
    site.rotate("trust", *[ME] * (not CONTROL))
    site.rotate("issue")
    site.rotate("drop")
    site.start(ME)
    site.need("status names it", lambda: any(ME in text for text in site.status()["attention"]))
    time.sleep(3)
    site.show("status")
    print(site.log(ME)[-900:])
    code, said = site.show("doctor", "-c", site.config(ME))
    lines = [line for line in said.splitlines() if "credentials" in line or "certificate" in line]
    told = [line for line in lines if not line.startswith("ok")]
    return (
        not told,
        f"the coordinators refuse this host, and `doctor` on it exits {code}: {told or lines}",
    )


run(lambda: Folders(1, ["h0", ME], secure=True, job=JOB), scenario)
