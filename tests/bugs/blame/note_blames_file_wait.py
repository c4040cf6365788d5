"""A host has a noted record, of a GPU that the job does not use. Later its rank waits 60 s for a file,
and the verdict calls the host broken for that.

--early: the rank pauses for 56 s instead, and trains on. Its held verdict is then never closed.
--control: there is no record.
"""

import os
import sys
import time

from kit import DRAIN, XID, drained, main, now, state, until, verdicts


def scenario(site, control):
    early = "--early" in sys.argv
    site.build(n=1, dp=3, pp=1, spares=0, timeout=600, extra=DRAIN).up()
    if not control:
        site.kernel("h1", XID.replace("3b:00", "5e:00"))
        site.need(
            until(lambda: site.records("SetAside"), 10) and not site.named(),
            "the record was not noted",
        )
    time.sleep(8)
    t, path = now(), site.root / "shard"
    if early:
        site.order("h1", "sleep", s=56)
        time.sleep(57)
    else:
        os.mkfifo(path)
        site.order("h1", "read", path=str(path))
        time.sleep(60)
        os.close(os.open(path, os.O_RDWR))
    time.sleep(3)
    whole = site.whole(20)
    time.sleep(20)
    site.cli("status")
    site.cli("incidents")
    seen = [(round(v["t"] - t, 1), v["claim"], v["summary"]) for v in verdicts(site, t)]
    if early:
        site.need(
            seen and whole and not site.plans(),
            "the pause did not end between the verdict and the plan",
        )
        is_open = not (site.records("Dismiss") or site.records("Close"))
        return (
            is_open,
            f"verdicts: {seen}; still open 20 s after the replica trained again: {is_open}; attention: {site.status().get('attention')}",
        )
    return (
        "h1" in site.named(t),
        f"verdicts: {seen}; h1 is {state(site, 'h1')}; drained={drained(site)}; its replica trains: {bool(whole)}",
    )


main(scenario)
