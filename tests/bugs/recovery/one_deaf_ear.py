"""core-b7 (recovery.md "Full restarts", P11): c0 decides from its own hearing, against a majority.

Only the management path between c0 and h1 is down. c1 and c2 hear h1 throughout.
By default h1's replica sits out and h0 is killed: the job rolls back past h1's state.
--hang: h1 hangs. It is taken for absent, and is back in the pool at once with no diagnosis.
--control: the path is up.
"""

import signal
import sys

from kit import main, until


def scenario(s, control):
    hangs = "--hang" in sys.argv
    dp, timeout = (3, 10) if hangs else (2, 600)
    s.build(dp=dp, pp=1, spares=1, timeout=timeout, script={"every": 1000})
    s.up()
    if not control:
        s.cut("path", ["c0"], ["h1"], "mgmt")
        s.need(until(lambda: "h1" in s.status("c0").get("unheard", ()), 20), "c0 hears h1")
    s.need(until(lambda: s.status().get("step", 0) > 60, 60), "too few steps")
    if hangs:
        s.order("h1", "sleep", s=1e5)
        s.need(until(s.plans, 70) and s.whole(60), "no recovery")
        until(lambda: s.records("Return"), 5)
        ready = s.status("c1")["ready_spares"]
        rules = [f["rule"] for r in s.records("Ruling") for f in r["verdict"]["findings"]]
        is_tested = any("h1" in each["conclusions"] for each in s.records("Diagnosed"))
        is_held = s.aside().get("h1") == "suspect" and "h1" not in ready
        is_bad = rules != ["hang"] or not (is_held or is_tested)
        return is_bad, f"{rules}; aside {s.aside()}; ready spares {ready}"
    go = s.root / "go"
    s.order("h1", "await", path=str(go), when="between")
    s.need(until(lambda: s.records("SitOut"), 30), "no sit-out")
    s.signal(s.ranks("h0"), signal.SIGKILL)
    s.need(until(s.named, 30), "no verdict")
    until(s.plans, 2)
    held = max(r["n"] for r in s.journal("step") if r["host"] == "h1")
    go.touch()
    s.need(until(s.plans, 60), "no plan")
    step = (s.plans()[0]["restore"] or (0, 0))[1]
    return step < held, f"h1 held step {held}, and the job goes on from step {step}"


main(scenario)
