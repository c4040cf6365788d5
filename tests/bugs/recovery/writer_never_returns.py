"""A full restart goes back past a checkpoint of which no agent had told.

The agents are stopped, and the job saves more checkpoints. Then the site loses power, and the hosts
that wrote them never boot again. --control: they do.
"""

import signal

from kit import main, now, until


def saved(s):
    shards = (s.root / "ckpt").glob("*/step-*/shard-0")
    return max((int(each.parent.name[5:]) for each in shards), default=0)


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=2, step=0.1).up()
    known = s.need(until(lambda: s.status().get("checkpoint_step"), 30), "no checkpoint")
    for h in s.all_hosts:
        s.kill_agent(h, signal.SIGTERM)
    s.need(until(lambda: saved(s) >= known + 60, 60), "no more are saved")
    s.kill("c0")
    for h in s.all_hosts:
        s.power_off(h)
    latest, t = saved(s), now()
    s.start("c0")
    for h in s.all_hosts if control else ("s0", "s1"):
        s.power_on(h)
    steps = s.need(until(lambda: s.journal("step", t), 180), "the job does not go on")
    return steps[0]["n"] <= latest, f"saved {latest}, and went on with step {steps[0]['n']}"


main(scenario)
