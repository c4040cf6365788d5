"""Promise O16: a pool with no ready spare reaches `status`, a metric and the webhook.

The only spare came from `spares add`, and a dead GPU uses it up. No alarm is raised.
--control: the job's file lists that spare.
"""

from rig import CONTROL, TRAIN, XID, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}


def scenario(site):
    site.listen()
    site.up()
    site.start(*site.hosts)
    site.trains()
    if not CONTROL:
        site.must("spares", "add", "s0")
    site.need("the spare is ready", lambda: site.status()["ready_spares"] == ["s0"])
    site.log_kernel("h1", XID)
    site.need("the spare has a place", lambda: site.host("s0").get("standing") == "holding")
    site.trains()
    sent = site.wait(
        lambda: [p for p in site.posts if (p["alarm"] or {}).get("kind") == "no_spare"], 30
    )
    said = site.show("status")[1]
    seen = {
        "status": "No spare is ready" in said,
        "metric": site.metric('alarm{kind="no_spare"}') == 1,
        "webhook": bool(sent),
    }
    return not all(seen.values()), f"spares: {site.status()['spares']}; the alarm reached {seen}"


run(
    lambda: Site(1, ["h0", "h1", "s0"], TRAIN, job=JOB | ({"spares": "s0"} if CONTROL else {})),
    scenario,
)
