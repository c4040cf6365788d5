"""After `start --fresh` is stopped in its start-up, `start` goes on with the discarded run.

`stop --now` says that a new job would start from the beginning, and `start` says nothing else.

--control lets the fresh job train a step before it is stopped.
"""

from rig import CONTROL, TRAIN, Site, run

JOB = {"hosts": "h[0-1]", "ranks_per_host": 1, "dp": 2, "elastic": True}


def scenario(site):
    site.env |= {"CK": "1000"}
    site.up()
    site.start(*site.hosts)
    site.need("thirty steps", lambda: site.status().get("step", 0) >= 30)
    site.must("stop", "--yes")
    site.must("start", "--fresh", "--yes", "--wait", 60 if CONTROL else 0)
    _, told = site.show("stop", "--now")
    site.show("stop", "--now", "--yes")
    site.need("the ranks end", lambda: not site.ranks())
    site.show("status")
    (steps := site.dir / "steps").unlink(missing_ok=True)
    site.show("start")
    first = int(site.need("a step", lambda: steps.exists() and steps.read_text()).split()[0])
    is_promised = "from the beginning" in told
    return (
        is_promised and first > 1,
        f"told 'from the beginning': {is_promised}; first step {first}",
    )


run(lambda: Site(1, ["h0", "h1"], TRAIN, job=JOB), scenario)
