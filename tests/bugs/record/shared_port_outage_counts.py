"""docs/pool.md: "An outage does not count if another host went away with it, however far apart they come back."

A job that may not train without a replica. Twice, the training ports of h1 and h2 go down in the same instant, as their
switch reboots. h2's is back after 6 s, and h1's only after its plan. The management network stays up.
--control: the same outages take the management network too.
"""

import time

from lab import main, now, until

PORT = "mlx5_core 0000:5e:00.0 ib0: Link "


def scenario(s, control):
    drain = f'[hooks]\ndrain = ["sh", "-c", "echo $0 >> {s.root}/drained"]'
    s.build(
        n=1,
        dp=4,
        pp=1,
        spares=1,
        timeout=14,
        job="min_replicas = 4",
        extra=drain,
        script={"every": 5},
    ).up()

    def port(host, state):
        s.isolate(host, [host], "train", *["mgmt"] * control) if state == "down" else s.heal(host)
        s.kernel(host, PORT + state)

    for turn in range(2):
        time.sleep(4)
        began = now()
        port("h1", "down"), port("h2", "down")
        time.sleep(6)
        port("h2", "up")
        s.need(until(lambda: s.plans(began), 60), "no plan")
        port("h1", "up")
        until(lambda: "h1" in s.status().get("ready_spares", ()), 20)
        if not turn:  # maintenance of its replacement puts h1 back in its place
            s.need(s.whole(90), "the job does not train")
            s.call("c0", "/v1/actions/evict", {"hosts": ["s0"]})
            time.sleep(3)
            s.need(s.whole(90) and s.holders()[1] == "h1", "h1 has no place")
            s.cli("release", "s0")
    standing = s.aside().get("h1")
    return (
        standing == "quarantined",
        f"after two shared outages h1 is {standing or 'a spare'}; drained: {(s.root / 'drained').exists()}",
    )


main(scenario)
