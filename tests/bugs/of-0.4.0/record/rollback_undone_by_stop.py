"""A rollback that was confirmed is undone by a stop before its first step.

The job is rolled back, and ended by `stop --now` while its ranks start again. `status` names the
rollback's step. `start` must then go on from that step, and not from the discarded history.
With --signal, no operator stops it: its new ranks get SIGTERM, as at a scheduler's preemption.
--control ends the job only once the rolled-back ranks have trained.
"""

import signal
import sys

from lab import main, now, until


def scenario(s, control):
    s.build(
        n=3, dp=2, pp=1, spares=1, timeout=600, script={"batches": 4, "pass_s": 0.05, "keep": 20}
    ).up()
    s.need(until(lambda: (s.status().get("checkpoint_step") or 0) >= 60, 90), "no checkpoints")
    asked = now()
    s.order("all", "sleep", s=8, when="import", new=True)  # a start takes a while
    if s.cli("rollback", 20, "--yes", "--wait", 120 if control else 0, timeout=150)[0]:
        return False, "the rollback was refused"
    if "--signal" in sys.argv:
        s.need(until(lambda: len(s.journal("start", asked)) == 2, 60), "no new ranks")
        s.signal([pid for h in s.all_hosts for pid in s.ranks(h)], signal.SIGTERM)
    elif s.cli("stop", "--yes", "--now")[0]:
        return False, "the stop was refused"
    s.need(until(lambda: s.status().get("condition") == "ended", 60), "the job did not end")
    s.unorder("all")
    said = s.status()["checkpoint_step"]
    s.need(until(lambda: not any(map(s.ranks, s.all_hosts)), 60), "ranks did not end")
    began = now()
    if s.cli("start", timeout=150)[0]:
        return False, "`start` was refused"
    first = s.need(s.journal("step", began), "no step")[0]["n"] - 1
    return (
        first >= 60,
        f"after `rollback 20` the job ended, and status said step {said}; `start` went on from step {first}",
    )


main(scenario)
