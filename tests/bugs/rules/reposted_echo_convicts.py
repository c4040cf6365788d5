"""A monitor posts a sound host's undated NVLink error in each round. The error is the echo of h0's dead GPU.

The first post is excused as an echo. The second must at most get the host tested.
--control: there is no second post.
"""

import time

from kit import DRAIN, NVLINK, XID, drained, main, state, until


def scenario(s, control):
    s.build(n=1, dp=3, pp=1, spares=2, timeout=600, extra=DRAIN).up()

    def post(name):
        code, said, _ = s.call(
            "c0", "/v1/events", {"id": name, "host": "h1", "lines": [NVLINK]}, 20
        )
        s.need(code == 200, said)

    s.kernel("h0", XID)
    until(s.named, 1.2, 0.02)
    post("round-1")
    s.need(until(lambda: any(r.get("echoes") for r in s.records("SetAside")), 10), "no echo")
    time.sleep(10)
    s.need("h1" not in s.named(), "h1 was named at once")
    if not control:
        post("round-2")
    until(lambda: "h1" in drained(s), 15)
    return "h1" in s.named(), f"named {s.named()}, h1 is {state(s, 'h1')}, drained {drained(s)}"


main(scenario)
