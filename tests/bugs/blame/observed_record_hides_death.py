"""Under observe_only, an idle spare logs a fatal record. Later a rank of the job dies of its own ECC
error on another host, which is never named.

--control: the spare logs nothing. --elastic: the script is elastic.
"""

import sys
import time

from kit import ECC, XID, main, now, until, verdicts


def scenario(site, control):
    elastic = "--elastic" in sys.argv
    site.build(
        n=1, dp=3, pp=1, spares=1, timeout=600, elastic=elastic, policy="observe_only = true"
    ).up()
    if not control:
        site.kernel("s0", XID)
    time.sleep(15)
    t = now()
    site.order("h1", "cuda", text=ECC)
    site.need(until(lambda: site.journal("obeyed", t), 10), "the rank did not raise")
    named = until(lambda: "h1" in site.named(t), 75)
    seen = [(round(v["t"] - t), v["outcome"], v["hosts"], v["summary"]) for v in verdicts(site, t)]
    site.cli("status")
    return not named, f"verdicts within 75 s of the death on h1: {seen}"


main(scenario)
