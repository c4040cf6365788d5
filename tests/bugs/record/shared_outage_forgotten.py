"""docs/pool.md: "An outage does not count if another host went away with it, however far apart they come back."

Twice, one switch takes a training host and the spare s1 off both networks at the same moment. Plans are paused for it,
as the runbook advises. s1 is back after 8 s. Plans resume 70 s after that, and the other host is back after its plan.
--control: they resume 15 s after s1 is back.
"""

import time

from lab import main, now, until


def scenario(s, control):
    drain = f'[hooks]\ndrain = ["sh", "-c", "echo $0 >> {s.root}/drained"]'
    s.build(n=1, dp=2, pp=1, spares=2, timeout=10, extra=drain).up()
    for turn in range(2):
        s.cli("pause", "--reason", "switch upgrade")
        began = now()
        s.isolate("h1", ["h1"], "mgmt", "train")
        s.isolate("s1", ["s1"], "mgmt", "train")
        time.sleep(8)
        s.heal("s1")
        time.sleep(15 if control else 70)
        s.cli("resume")
        s.need(until(lambda: s.plans(began), 30), "no plan")
        s.heal("h1")
        until(lambda: "h1" in s.status().get("ready_spares", ()), 25)
        if not turn:  # maintenance of its replacement puts h1 back in its place
            s.need(s.whole(60), "the job does not train")
            s.cli("spares", "remove", "s1")
            s.call("c0", "/v1/actions/evict", {"hosts": ["s0"]})
            s.need(s.whole(60) and s.holders()[1] == "h1", "h1 has no place")
            s.cli("release", "s0")
            s.cli("spares", "add", "s1")
            time.sleep(4)
    s.cli("why", "h1")
    standing = s.aside().get("h1")
    return (
        standing == "quarantined",
        f"after two shared outages h1 is {standing or 'a spare'}; drained: {(s.root / 'drained').exists()}",
    )


main(scenario)
