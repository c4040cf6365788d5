"""core-b6 (V6, V10, P10): a port that the job never uses convicts a host, in a slow start.

h1 logs that a port is down, and nothing is cut. Every rank then takes longer than the stall limit
to import, which is well inside its allowance. --control: no port goes down.
--replacement: the job trains first, and only a replacement imports slowly.
--plain: an unchanged script.
"""

import sys

from kit import DOWN, main, now, rules, until


def scenario(s, control):
    s.build(n=1, dp=3, pp=1, spares=2, elastic="--plain" not in sys.argv)
    go, host = s.root / "go", "h1"
    if "--replacement" in sys.argv:
        s.up()
    t = now()
    s.order("all", "await", path=str(go), when="import", new=True)
    if "--replacement" in sys.argv:
        s.need(s.cli("evict", "h0", "--yes", "--wait", "0")[0] in (0, 5), "no eviction")
        s.need(until(s.plans, 30), "no plan")
        host = s.holders()[0]
    else:
        s.up(wait=False)
    s.need(until(lambda: [r for r in s.journal("obeyed", t) if r["host"] == host], 60), "no start")
    if not control:
        s.kernel(host, DOWN.replace("ib0", "eth7"))
    until(s.named, 20)
    go.touch()
    s.need(s.named() or s.whole(60), "the job did not train")
    return s.named(), f"{rules(s)}; aside {s.aside()}"


main(scenario)
