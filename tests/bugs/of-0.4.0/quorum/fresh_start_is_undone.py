"""`start --fresh`, then `stop --now` before the first step, then `start`: the old run goes on.

`stop` asks with the words that a new job would start from the beginning.
--control lets the fresh job take a step first.
"""

from lab import main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=1, timeout=600, script={"pass_s": 0.1, "every": 20}).up()
    s.need(until(lambda: (s.status()["checkpoint_step"] or 0) >= 40, 60), "no checkpoint")
    s.need(s.cli("stop", "--yes")[0] == 0, "no stop")
    old = s.status()["checkpoint_step"]
    s.need(s.act("start", fresh=True) == 200, "no fresh start")
    s.need(not control or s.whole(60), "the fresh job does not train")
    stop = s.cli("stop", "--now", "--yes")[1]
    began = now()
    start = s.cli("start", "--yes")[1]
    s.need(s.whole(60), "the last job does not train")
    first = min(r["n"] for r in s.journal("step", began) if r["gen"] == 2) - 1
    return first >= old, f"stop said {stop!r}; start said {start!r}; it began at step {first}"


main(scenario)
