"""h0's adapter drops large TCP packets, and its rank dies. Its replica moves to a spare, and h0 is tested as a spare.

Its exchanges fail with both partners, whose own pass. It must not be given a place again.
--control: the adapter is sound.
"""

import time

from kit import XID, main, now, outcomes, state, until
from lab import sh


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=3, timeout=600).up()
    s.signal(s.ranks("h0"), 9)
    for side in () if control else ("iifname", "oifname"):
        sh(
            "nft",
            "-f",
            "-",
            stdin=f'add rule bridge lab f {side} "train-h0" ip protocol tcp ip length > 600 drop\n',
        )
    found = s.need(until(lambda: outcomes(s, "h0"), 280), "no diagnosis")
    why = s.records("Diagnosed")[0]["conclusions"]["h0"]["reason"]
    time.sleep(20)
    ready = s.status()["ready_spares"]
    seen = f"{outcomes(s, 'h0')}: {why}; h0 is {state(s, 'h0')}, ready {ready}"
    if found == ["passed"] or "h0" not in ready:
        return False, seen
    s.cli("evict", *(h for h in ready if h != "h0"), "--yes")
    t = now()
    s.kernel("h1", XID)
    until(lambda: s.plans(t), 20)
    return True, f"{seen}; the next plan moves {[p['moves'] for p in s.plans(t)]}"


main(scenario)
