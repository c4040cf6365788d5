"""A repaired and released host is convicted again by the same Xid line, if its agent's disk was full at the time.

s0's disk is full while it logs Xid 79. Room is made, s0 is released, and its agent is then restarted in order (SIGTERM).
--control: the disk is never full.
"""

import contextlib
import time

from lab import XID, main, now, sh, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=1)
    data = s.root / "s0/data"
    data.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "none", str(data))
    s.up()
    if not control:
        with contextlib.suppress(OSError), open(data / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
    for k in range(30):  # ordinary chatter, which uses up the spool's last block
        s.kernel("s0", f"audit: harmless line {k}")
        time.sleep(0.7)
        if not control:
            with contextlib.suppress(OSError), open(data / "filler", "ab", buffering=0) as filler:
                filler.write(bytes(65536))
    s.kernel("s0", XID)
    for _ in range(100):  # whatever fills the disk goes on doing so
        time.sleep(0.03)
        if not control:
            with contextlib.suppress(OSError), open(data / "filler", "ab", buffering=0) as filler:
                filler.write(bytes(65536))
    s.need(until(lambda: s.aside().get("s0") == "quarantined", 20), "no quarantine")
    (data / "filler").unlink(missing_ok=True)
    s.need(s.cli("release", "s0")[0] == 0, "no release")
    s.need(until(lambda: "s0" in s.status().get("ready_spares", ()), 30), "s0 did not return")
    time.sleep(10)
    t = now()
    s.kill_agent("s0", 15)
    s.start("s0")
    again = until(lambda: "s0" in s.named(t), 15)
    time.sleep(2)
    lines = [e["text"] for e in s.get("/v1/events?hosts=s0&text=harmless")["events"]]
    return (
        again,
        f"named again: {bool(again)}; aside {s.aside()}; 30 harmless lines are stored as {len(lines)} events",
    )


main(scenario, limit_s=200)
