"""Promise O11: on a damaged ledger, a command with --data-dir warns and exits 4.

A cluster is shut down cleanly. The last 512 bytes of ledger.log then read as zeros, as a bad sector does.
--cut: the file loses that much of its end, as in a copy that ran out of room.
--control: no damage.
"""

import sys

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "spares": "s0", "dp": 1, "ranks_per_host": 1}


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.need("a ready spare", lambda: site.status().get("ready_spares"))
    site.must("pause")
    site.must("evict", "s0", "--yes", "--reason", "bad memory")
    site.shut_down("c0")
    data = site.dir / "data" / "c0"
    whole = (log := data / "ledger.log").read_bytes()
    if not CONTROL:
        with log.open("r+b") as file:
            file.seek(len(whole) - 512)
            file.truncate() if "--cut" in sys.argv else file.write(bytes(512))
    code, said = site.show("history", "--data-dir", data)
    site.show("why", "s0", "--data-dir", data)
    site.start("c0")
    site.wait(lambda: site.processes["c0"].poll() is not None, 5)
    print("The coordinator itself says:", site.log("c0").splitlines()[-1])
    return (
        "evicted" not in said and code == 0,
        f"exit {code}; the eviction is shown: {'evicted' in said}",
    )


run(lambda: Site(1, ["h0", "s0"], job=JOB), scenario)
