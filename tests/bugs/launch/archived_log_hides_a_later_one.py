"""A spare's agent is down while its kernel log is rotated twice, and kern.log.1 has an Xid 79.

Older files are moved to archive/, as a `lastaction` or a cron job does. The spare must be quarantined.
--control: kern.log.2 is deleted instead.
"""

import time

from kit import CONTROL, XID, main, need, until

JOB = '[job]\nhosts = "h0"\nspares = "s0"\nranks_per_host = 1\n'


def noise(count):
    return "".join(f"kernel: audit: type=1400 number {n} was allowed\n" for n in range(count))


def show(bench):
    bench.site(["h0", "s0"], more=JOB)
    own = bench.read("firstfault.toml").replace('"/dev/null"', '"kern.log"')
    bench.write("s0.toml", own)
    bench.write("kern.log", noise(10))
    bench.agent("h0", "sleep", 300)
    env = {"FIRSTFAULT_CONFIG": "s0.toml"}
    agent = bench.agent("s0", "sleep", 300, env=env)
    need("the spare ready", lambda: bench.ask("status").get("ready_spares") == ["s0"])
    time.sleep(2)
    agent.terminate()
    agent.wait(20)
    log, lines = bench.dir / "kern.log", f"kernel: {XID}\n{noise(20)}"
    (bench.dir / "archive").mkdir()
    oldest = log.rename(bench.dir / "archive/kern.log.2")
    bench.append("kern.log.1", lines)
    bench.append("kern.log", noise(1))
    if CONTROL:
        oldest.unlink()
    bench.agent("s0", "sleep", 300, env=env)
    need("the next agent", lambda: bench.read("s0.log").count("agent started") == 2)

    def standing():
        return next(row["standing"] for row in bench.ask("hosts") if row["host"] == "s0")

    until(lambda: standing() == "quarantined", 20)
    stored = "Xid" in bench.call("firstfault", "events").stdout
    return standing() != "quarantined", (
        f"the Xid 79 is {'' if stored else 'not '}among the events; s0's standing is {standing()}; "
        f"ready spares: {bench.ask('status')['ready_spares']}"
    )


main(show)
