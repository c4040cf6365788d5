"""Promises L3, L4 and O8: an unconfirmed answer comes with a warning, and nothing is refused on one.

c2 is down while a job is started and has an incident. It returns as c0 and c1 become unreachable.
`stop` then says "no job is running" (exit 1), and `explain` "there has been no incident", with no warning.
--control: c2 was not down. `stop` exits 3, and `explain` warns.
"""

import signal

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h0", "spares": "s0", "dp": 1, "ranks_per_host": 1}


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.need("a ready spare", lambda: site.status().get("ready_spares"))
    site.must("stop", "--yes")
    site.need(
        "c2 knows", lambda: site.status("c2").get("condition") == "ended" and not site.ranks()
    )
    if not CONTROL:
        site.shut_down("c2")
    site.must("start", "--wait", 0)
    site.need("ranks run", site.ranks)
    site.log_kernel("s0", XID)
    site.need("an incident", lambda: site.status("c2" if CONTROL else "c0").get("incidents"))
    for name in ("c0", "c1"):
        site.signal(name, signal.SIGSTOP)
    if not CONTROL:
        site.start("c2")
    site.need("c2 answers", lambda: site.status("c2"))
    _, explained = site.show("explain")
    code, said = site.show("stop", "--yes")
    is_wrong = (code == 1 and "majority" not in said) or "majority" not in explained
    return is_wrong, f"`stop` exited {code}, and ranks run on {list(site.ranks().values())}"


run(lambda: Site(3, ["h0", "s0"], job=JOB), scenario)
