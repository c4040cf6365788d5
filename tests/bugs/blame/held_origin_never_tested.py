"""An unchanged script with restarts allowed has no spare. A rank dies of an NVLink error, which is
only an origin. Its host is never tested, and the job is held until an operator acts.

--control: the rank is killed instead.
"""

import time

from kit import main, now, outcomes, state, until, verdicts

ERROR = "CUDA error: uncorrectable NVLink error detected during the execution"


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, spares=0, elastic=False, policy="max_restarts = 3").up()
    t = now()
    site.order("h1", "die" if control else "cuda", text=ERROR)
    site.need(until(site.named, 30) == ["h1"], "h1 was not named")
    site.need(verdicts(site)[0]["claim"] == "origin", "the verdict claims more than an origin")
    time.sleep(3)
    whole = site.whole(90)
    site.cli("status")
    if not whole:
        site.cli("diagnose", "h1", "--wait", 0)
    return (
        not whole,
        f"{now() - t:.0f} s after the error, h1 is {state(site, 'h1')} with diagnoses {outcomes(site, 'h1')}, and the job is {site.status().get('condition')}",
    )


main(scenario)
