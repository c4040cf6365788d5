"""Promise O9: `start` with a new `agent.command` never runs the agents' old command in silence.

The operator restarts the agents with the new command, but a spare is unreachable then, and at `start`.
It comes back, counts as ready, gets a place, and runs the old job's command in the new job.
--control: that spare is heard at `start`, which then refuses.
"""

import signal
import time

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1}


def command(name):
    return ["sh", "-c", f"echo $RIG_NAME:{name} >> $RIG_MARK/ran; exec sleep 600"]


def scenario(site):
    ran = site.dir / "ran"
    site.up()
    site.start(*site.hosts)
    site.need(
        "the first job runs", lambda: len(site.ranks()) == 2 and site.status()["ready_spares"]
    )
    site.must("stop", "--yes")
    site.need("its ranks end", lambda: not site.ranks())
    ran.write_text("")
    if not CONTROL:
        site.signal("s0", signal.SIGSTOP)
        site.need("s0 is unheard", lambda: "s0" in site.status()["unheard"])
    site.command = command("new")
    site.shut_down("h0", "h1")
    site.start("h0", "h1")
    time.sleep(8)
    code, said = site.show("start", site.config(), "--wait", 0)
    site.signal("s0", signal.SIGCONT)
    if code and "s0" in said:
        return False, f"`start` refused: {said}"
    site.need("the second job runs", lambda: len(site.ranks()) == 2)
    site.wait(lambda: site.status()["ready_spares"], 15)
    site.http("c0", "/v1/events", {"id": "drill", "host": "h1", "lines": [XID]})
    site.need("a verdict", lambda: site.status()["incidents"])
    site.wait(lambda: len(ran.read_text().split()) == 4, 45)
    site.show("status")
    return "s0:old" in ran.read_text(), f"the second job's ranks ran: {ran.read_text().split()}"


tables = {"job": JOB, "policy": {"max_full_restarts": 3}}
run(lambda: Site(1, ["h0", "h1", "s0"], command("old"), **tables), scenario)
