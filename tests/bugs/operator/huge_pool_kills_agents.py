"""`spares add` lets the pool pass 131,072 hosts. A plain `start` then ends every agent, at each restart.

--control: the pool stays under that size.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "spares": "s0", "ranks_per_host": 1}


def show(site):
    site.up()
    site.start("h0")
    site.must("start", site.job_file(JOB), "--wait", 0)
    print(site.cli("spares", "add", "x[1-131000]" if CONTROL else "x[1-131072]")[1])
    site.must("stop", "--yes")
    print(site.cli("start", "--wait", 0)[1])
    codes = []
    for _ in range(2):
        time.sleep(6)
        codes.append(site.processes["h0"].poll())
        site.kill("h0")
        site.start("h0")
    errors = [
        line for line in (site.dir / "h0.log").read_text().splitlines() if line.startswith("Error")
    ]
    return any(codes), f"the agent's exit status, and its successor's: {codes} {errors[:1]}"


run(lambda: Site(1, ["h0"]), show)
