"""`resize` to fewer replicas never gets its plan when a step takes over 3 s.

A healthy job of 3 replicas has 5 s steps. An operator runs `firstfault resize 2`.
--control: the steps take 0.5 s.
"""

from lab import main, now, until


def scenario(site, control):
    step = 0.5 if control else 5
    site.build(n=3, dp=3, pp=1, spares=0, timeout=600, step=step).up()
    site.need(until(lambda: site.status().get("step", 0) >= 10, 120), "too few steps")
    t = now()
    code, said = site.cli("resize", 2, "--yes", "--wait", 150, timeout=200)
    if code == 1:
        return False, f"it was refused: {said.strip()}"
    site.cli("status")
    site.cli("history", "-n", 12)
    plans = [p for p in site.plans(t) if p.get("size")]
    outs, backs = len(site.records("Withdraw", t)), len(site.records("Admit", t))
    return not plans, (
        f"resize exited {code} after {now() - t:.0f} s with {len(plans)} plans; "
        f"replica 2 was withdrawn {outs} times and admitted {backs} times"
    )


main(scenario)
