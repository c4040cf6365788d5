"""h2 reboots once. Later a GPU of h3 breaks, and the ranks of both hosts die of it, so the verdict
is ambiguous. h3 fails its diagnosis, yet h2 stays quarantined, untested, and is drained.

--control: h2 did not reboot before.
"""

import time

from kit import DIAGNOSIS, DRAIN, drained, main, mark, now, outcomes, state, until, verdicts

ERROR = "CUDA error: uncorrectable NVLink error detected during the execution"


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, tp=2, spares=0, agent=DIAGNOSIS, extra=DRAIN).up()
    if not control:
        site.power_off("h2")
        site.power_on("h2")
        site.need(until(site.plans, 30) and site.whole(60), "the job did not recover")
        time.sleep(3)
    t = now()
    mark(site, "h3", "broken")
    step = site.journal("step", t - 3)[-1]["n"] + 5
    for host in ("h2", "h3"):
        site.order(host, "cuda", text=ERROR, n=step)
    site.need(until(lambda: site.plans(t), 40), "no plan")
    site.need(verdicts(site, t)[0]["outcome"] == "ambiguous", "the verdict is not ambiguous")
    site.need(until(lambda: "failed" in outcomes(site, "h3"), 70), "h3 did not fail its diagnosis")
    until(lambda: state(site, "h2") in ("probation", "spare", "reserved", "active"), 30, 1)
    site.cli("why", "h2")
    return (
        state(site, "h2") == "quarantined",
        f"h3 proved broken; h2 is {state(site, 'h2')}, with diagnoses {outcomes(site, 'h2', t)}; drained={drained(site)}",
    )


main(scenario)
