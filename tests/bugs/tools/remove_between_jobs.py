"""docs/cli.md: `spares remove` takes idle hosts out. Between jobs it says "first evict", also after `evict`.

--control: the same two commands while the job runs.
"""

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1}


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.need("a ready spare", lambda: site.status().get("ready_spares"))
    if not CONTROL:
        site.must("stop", "--yes")
        site.need("the ranks end", lambda: not site.ranks())
    code, said = site.show("spares", "remove", "h1")
    if not code:
        return CONTROL, said  # only an idle host may go without an eviction
    site.must("evict", "h1", "--yes", "--wait", 0)
    site.show("hosts")
    code, said = site.show("spares", "remove", "h1")
    return code != 0, said


run(lambda: Site(1, ["h0", "h1", "s0"], job=JOB, policy={"max_full_restarts": 3}), scenario)
