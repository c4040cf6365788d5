"""`start` gives a place to a host whose health check is failing, while a healthy spare idles.

--control: h1 is evicted before the `start` instead, so the spare takes its place.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1}
CHECK = ["sh", "-c", "echo $RIG_NAME >> checked; test ! -e broken-$RIG_NAME"]


def show(site):
    site.up()
    site.start("h0", "h1", "s0")
    time.sleep(3)
    site.must("start", site.job_file(JOB), "--wait", 0)
    site.need("both ranks run", lambda: len(site.ranks()) == 2)
    (site.dir / "broken-h1").touch()
    site.must("stop", "--yes")
    site.need("the ranks end", lambda: not site.ranks())
    (site.dir / "checked").write_text("")
    site.need(
        "h1 fails its check thrice", lambda: (site.dir / "checked").read_text().count("h1") >= 3
    )
    if CONTROL:
        site.must("evict", "h1", "--yes")
    print(site.cli("start", "--wait", 0)[1])
    site.wait(lambda: len(site.ranks()) == 2, 15)
    print(site.must("hosts", "--long"))
    hosts = sorted(site.ranks().values())
    return "h1" in hosts, f"h1 fails its health check, and ranks run on {hosts}"


run(
    lambda: Site(1, ["h0", "h1", "s0"], agent={"health_check": CHECK, "health_interval_s": 1}), show
)
