"""Plans are paused, and a dead GPU's verdict waits. Ten seconds later a rank of another replica dies
of its own ECC error. Its host is not named.

--control: there is no earlier dead GPU.
"""

import time

from kit import ECC, XID, main, now, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=4, pp=1, spares=2, timeout=600).up()
    site.need(site.cli("pause")[0] == 0, "pause failed")
    if not control:
        site.kernel("h1", XID)
        site.order("h1", "die")
        site.need(until(site.named, 20), "h1 was not named")
    time.sleep(10)
    t = now()
    site.order("h3", "cuda", text=ECC)
    named = until(lambda: "h3" in site.named(t), 75)
    seen = [(round(v["t"] - t), v["outcome"], v["hosts"]) for v in verdicts(site, t)]
    site.cli("status")
    site.cli("resume")
    whole = site.whole(40)
    return (
        not named,
        f"verdicts within 75 s of the death on h3: {seen}; after resume: named={site.named(t)}, every replica trains: {bool(whole)}",
    )


main(scenario)
