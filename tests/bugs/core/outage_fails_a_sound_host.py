"""A sound host that comes back during a quorum outage of over ten minutes "fails its diagnosis" and is drained.

h1 is cut off, and is swapped. c1 and c2 are then cut off too, and h1's cut ends. c0 hears h1, but gives it no orders,
so h1 is never told to end its old ranks. The quorum returns after 620 s. --control: after 30 s.
"""

import json
import time

from lab import main, now, until


def scenario(s, control):
    drain = json.dumps(["sh", "-c", f'echo "$0" >> {s.root}/drained'])
    s.build(n=3, dp=2, pp=1, spares=1, timeout=20, step=2, extra=f"[hooks]\ndrain = {drain}").up()
    s.isolate("h1", ["h1"], "mgmt", "train")
    s.need(until(lambda: s.aside().get("h1") == "absent", 90, 1), "h1 was not set aside")
    s.need(s.whole(90), "no recovery")
    for c in ("c1", "c2"):
        s.isolate("cs", [c], "mgmt")
    time.sleep(8)
    s.heal("h1")
    time.sleep(30 if control else 620)
    t = now()
    s.heal("cs")
    s.need(until(lambda: s.records("Diagnosed", t), 120), "no diagnosis")
    time.sleep(10)
    s.cli("why", "h1")
    found = s.records("Diagnosed", t)[0]["conclusions"]
    drained = (s.root / "drained").exists() and (s.root / "drained").read_text().split()
    return (
        "h1" in s.aside(),
        f"{found}; aside {s.aside()}; drained {drained}; h1's ranks {s.ranks('h1')}",
    )


main(scenario, limit_s=1000)
