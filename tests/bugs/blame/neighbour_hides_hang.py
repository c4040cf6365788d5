"""A rank hangs while it holds a lock on a local file, for which the other rank of its host waits.

--control: they take no lock.
"""

from kit import main, now, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, tp=2, per_host=2, spares=1, timeout=600).up()
    until(lambda: False, 4)
    step = site.journal("step", now() - 3)[-1]["n"] + 4
    site.order("h1", "lock", hangs=2, locks=not control, n=step)
    t = site.need(until(lambda: site.journal("obeyed"), 10), "no hang")[0]["t"]
    named = until(lambda: "h1" in site.named(t), 90)
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(site, t)]
    return (
        not named,
        f"verdicts within 90 s of the hang of rank 2 on h1: {seen}; plans: {len(site.plans())}",
    )


main(scenario)
