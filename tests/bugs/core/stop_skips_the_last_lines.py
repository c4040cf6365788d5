"""A monitor posts a fatal record for h1, whose ranks train on. There is no spare, and min_replicas = dp, so the plan is held.
`stop` must let the ranks vote, save and run the lines after their loop.

--paused: plans are paused first. --each: a checkpoint at every step. --fast: steps of 0.3 s, not 4 s. --one: dp=1, pp=2.
--long: one step takes 15 s at the stop. The bug: `--fast --long` with `--paused`, or with `--one --each`.
--control: nothing is posted.
"""

import sys
import time

from lab import XID, main, now, until


def scenario(s, control):
    step, one = 0.3 if "--fast" in sys.argv else 4, "--one" in sys.argv
    shape = {"dp": 1, "pp": 2} if one else {"dp": 2, "pp": 1, "job": "min_replicas = 2"}
    s.build(
        n=1,
        spares=0,
        timeout=0,
        step=step,
        script={"every": 1 if "--each" in sys.argv else 1000},
        **shape,
    ).up()
    time.sleep(5)
    if "--paused" in sys.argv:
        s.call("c0", "/v1/actions/pause", {})
    if not control:
        s.say(s.call("c0", "/v1/events", {"host": "h1", "lines": [XID], "id": "x1"}))
        s.need(until(s.named, 30) == ["h1"], "h1 was not named")
    t = now()
    s.need(until(lambda: len(s.journal("step", t)) >= 4, 30), "the job did not train on")
    if "--long" in sys.argv:  # one step takes every rank 15 s, far within the stall limit
        s.order("all", "sleep", s=15)
        s.need(until(lambda: len(s.journal("obeyed")) == 2, 30), "no long step")
    t = now()
    s.call("c0", "/v1/actions/stop", {})
    ends = until(lambda: s.records("End"), 50)
    took = now() - t
    time.sleep(3)
    last = sorted(r["host"] for r in s.journal("end"))
    saved = [each.get("checkpoint") for each in ends]
    return (
        last != ["h0", "h1"],
        f"{took:.0f} s after stop: step {s.journal('step')[-1]['n']}, End {saved}; ran the lines after the loop: {last}",
    )


main(scenario)
