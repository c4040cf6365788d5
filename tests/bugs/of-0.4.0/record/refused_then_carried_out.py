"""A request that was refused with 409 is carried out later, when a paused coordinator wakes.

A client sends `stop` to c0, whose deciding process is paused, and gets 503. The job then runs to
its end. The client retries under the same request_id at c1, which refuses: no job is running. The
next job starts, and c0 wakes. --whole pauses all of c0, so the first try gets no answer. That shows
it only in some runs. --control sends the request only to c1.
"""

import http.client
import json
import signal
import sys
import time

from lab import PORT, main, now, until


def scenario(s, control):
    s.build(
        n=3, dp=2, pp=1, spares=1, timeout=600, script={"batches": 4, "pass_s": 0.1, "steps": 60}
    ).up()
    headers, is_whole = (
        {"Authorization": "Bearer " + s.token, "Content-Type": "application/json"},
        "--whole" in sys.argv,
    )
    link = http.client.HTTPSConnection(
        s.ip["c0"]["mgmt"], PORT + 1, context=s.tls, timeout=5 if is_whole else 30
    )
    link.request(
        "GET", "/v1/status", headers=headers
    )  # as HTTP libraries do, it keeps the connection
    link.getresponse().read()
    paused = s.pids("c0") if is_whole else [s.procs["c0"].pid]
    s.signal(paused, signal.SIGSTOP)
    first = "nothing, as it was not asked"
    if not control:
        try:
            link.request("POST", "/v1/actions/stop", json.dumps({"request_id": "stop-1"}), headers)
            first = link.getresponse().status
        except OSError:
            first = "no answer"
    link.close()
    s.need(until(lambda: s.records("End"), 90), "the job did not finish")
    second = s.act("stop", c="c1", id="stop-1")
    script = s.root / "script.json"
    script.write_text(json.dumps(json.loads(script.read_text()) | {"steps": 10**6}))
    s.need(s.act("start", c="c1") == 200 and s.whole(90), "the next job does not train")
    time.sleep(3)
    woke = now()
    s.signal(paused, signal.SIGCONT)
    if until(lambda: s.records("Stop", woke), 25):
        return (
            second == 409,
            f"c0 gave {first} and c1 gave {second}; when c0 woke, that request stopped the next job",
        )
    return False, f"c0 gave {first} and c1 gave {second}; the next job trains on"


main(scenario)
