"""L4: an action that is refused (409) changes nothing. Only 503 or no answer "may still take effect".

The only spare's agent stops, and half a second later an operator evicts h1 at c0. Its two peers are paused
for 1.3 s just then, so the quorum is never lost. --control: the peers are not paused.
"""

import signal
import threading
import time

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=1, job="min_replicas = 2", timeout=600).up()
    for attempt in range(4):
        s.need(until(lambda: s.status().get("ready_spares"), 40), "no spare")
        time.sleep(3)
        (spare,), host = s.status()["ready_spares"], s.holders()[1]
        peers = [] if control else s.pids("c1") + s.pids("c2")
        s.kill_agent(spare)
        time.sleep(0.5)
        s.signal(peers, signal.SIGSTOP)
        threading.Timer(1.3, s.signal, (peers, signal.SIGCONT)).start()
        code, said, _ = s.call(
            "c0", "/v1/actions/evict", {"hosts": [host], "request_id": f"e{attempt}"}, 30
        )
        s.say(f"evict {host}: {code} {said[:200]}")
        time.sleep(3)
        done = [r for r in s.ledger if r["request_id"] == f"evict/e{attempt}"]
        if code == 409 and done:
            return (
                True,
                f"refused with 409, yet slot {done[0]['slot']} evicts {host} with a {done[0]['plan']['scope']} restart",
            )
        s.start(spare)
        s.call("c0", "/v1/actions/release", {"hosts": [host]})
        s.need(s.whole(90), "the job does not train")
    return False, "no refused request took effect"


main(scenario)
