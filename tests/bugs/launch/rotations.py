"""A spare's kernel log is a file. The argument picks what happens to it:
compress: the agent is down; Xid 79 is logged; logrotate's `compress` rotates it. s0 must not stay ready.
olddir: the same with `olddir`, and a log that was empty. s0 must not stay ready, or the gap be told.
unpacked: the agent runs; somebody unpacks last month's log (`zcat kern.log.4.gz >kern.log.4`), which has
  the Xid 79 of a GPU that was replaced since; the log is rotated. s0 must stay ready.
--control: plain rotation to kern.log.1, and nothing is unpacked.
"""

import gzip
import os
import sys
import time

from kit import CONTROL, XID, main, need, until

WAY = next((a for a in sys.argv[1:] if a[0] != "-"), "compress")
JOB = '[job]\nhosts = "h0"\nspares = "s0"\nranks_per_host = 1\n'


def line(text, days=0):
    return (
        time.strftime("%b %d %T", time.localtime(time.time() - days * 86400))
        + f" s0 kernel: {text}\n"
    )


def show(bench):
    bench.site(["h0", "s0"], more=JOB)
    bench.write("s0.toml", bench.read("firstfault.toml").replace('"/dev/null"', '"kern.log"'))
    log, env = bench.dir / "kern.log", {"FIRSTFAULT_CONFIG": "s0.toml"}
    (old := bench.dir / "kern.log.4.gz").write_bytes(gzip.compress(line(XID, 30).encode()))
    os.utime(old, (time.time() - 30 * 86400,) * 2)
    bench.write("kern.log", "" if WAY == "olddir" else line("audit: first"))
    bench.agent("h0", "sleep", 300)
    agent = bench.agent("s0", "sleep", 300, env=env)
    need("the spare ready", lambda: bench.ask("status").get("ready_spares") == ["s0"])
    time.sleep(2)
    if WAY == "unpacked":
        if not CONTROL:
            bench.call("sh", "-c", "zcat kern.log.4.gz >kern.log.4")
        time.sleep(3)
    else:
        agent.terminate()
        agent.wait(20)
        bench.append("kern.log", line(XID))
    (bench.dir / "old").mkdir()
    log.rename(bench.dir / ("old/kern.log.1" if WAY == "olddir" and not CONTROL else "kern.log.1"))
    bench.write("kern.log", line("audit: second"))
    if WAY == "compress" and not CONTROL:
        bench.call("gzip", "kern.log.1")
    if WAY != "unpacked":
        bench.agent("s0", "sleep", 300, env=env)
        need("the next agent", lambda: bench.read("s0.log").count("agent started") == 2)

    def standing():
        return next(row["standing"] for row in bench.ask("hosts") if row["host"] == "s0")

    is_out = bool(until(lambda: standing() == "quarantined", 15))
    events, status = bench.call("firstfault", "events").stdout, bench.ask("status")
    is_told = "skipped" in events
    shows = is_out if WAY == "unpacked" else not (is_out or (WAY == "olddir" and is_told))
    return shows, (
        f"{WAY}: Xid among the events: {'Xid' in events}; a gap is told: {is_told}; s0 is {standing()}; "
        f"ready {status['ready_spares']}; attention {status['attention']}; diagnosed: {'diagnos' in bench.call('firstfault', 'history').stdout}"
    )


main(show)
