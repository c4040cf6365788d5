"""A rank that is suspended as the job restarts is not named, and its replica is not restarted.

After a full restart, rank 0 gets SIGSTOP between `track` and its first step. Its replica sits out
for that reason, and the others train on. Its host must be named within 60 s.
--shared has two ranks on each host. --control suspends it a few steps later.
"""

import sys

from lab import main, now, until


def scenario(s, control):
    shared = (
        {"dp": 4, "per_host": 2, "job": 'layout = "stage_major"'}
        if "--shared" in sys.argv
        else {"dp": 3}
    )
    s.build(
        n=3, pp=2, spares=2, timeout=15, resync=30, **shared, script={"batches": 4, "pass_s": 0.2}
    ).up()
    s.need(saved := until(lambda: s.status().get("checkpoint_step"), 60), "no checkpoint")
    began = now()
    s.need(s.act("restart", reason="test") == 200, "no restart")
    s.order(
        "h0",
        "suspend",
        rank=0,
        new=True,
        **({"n": saved + 25} if control else {"when": "tracked"}),
    )
    stopped = s.need(until(lambda: s.journal("obeyed", began), 120), "the rank was not suspended")[
        0
    ]["t"]
    s.unorder("h0")
    named = until(lambda: "h0" in s.named(stopped), 80)
    s.say(s.brief())
    verdicts = [r["verdict"]["summary"] for r in s.records("Ruling", stopped)]
    seen = f"{now() - stopped:.0f} s after the stop, h0 is {'' if named else 'not '}named, with {len(s.plans(stopped))} plans; verdicts {verdicts}"
    return not named or now() - stopped > 61, seen


main(scenario)
