"""core-e7 (P16): three passing errors at start, with training between, count as a restart loop.

Three times a rank is killed, and its replacement meets a passing error as it loads. One more start
mends it, and the whole job then trains past a checkpoint. The third is taken for a repeat with no
progress, since a rank that loads is always at step 0, and its replica is stopped until `resume`.
With --full, an operator restarts the job instead, another rank meets the error each time, and the
whole job is held. --control: the three errors differ.

With --hang, two spares each hang in their first pass, with training between. The second is taken
for the job's own hang, which clears the first. Its control has them hang once they train.
"""

import signal
import sys

from kit import main, now, rules, until  # isort: skip


def hangs(s, control):
    s.build(n=1, dp=3, pp=1, spares=6, resync=15).up()
    hung = []
    for _ in range(2):
        began = now()
        s.need(until(lambda t=began: s.records("Checkpointed", t + 2), 40), "no checkpoint")
        s.signal(s.ranks(s.holders()[1]), signal.SIGKILL)
        s.need(until(lambda t=began: s.plans(t), 30, 0.02), "no plan")
        s.need(not control or s.whole(60), "the job is not whole")
        hung.append(s.holders()[1])
        s.order(hung[-1], "sleep", s=1e5, new=True)
        s.need(until(lambda t=began: s.journal("obeyed", t), 60, 0.05), "it did not hang")
        s.signal(s.ranks(hung[-1]), signal.SIGSTOP)  # a sleep would have the warm-up's allowance
        s.need(until(lambda t=began: s.plans(t)[1:], 120, 0.02), "the hang got no plan")
        s.unorder(hung[-1])
        s.need(s.whole(60), "the job is not whole")
    found = [each for each in rules(s) if each[0] != "fatal_record"]
    return found != [("hang", "attributed", [host]) for host in hung], f"{hung} hung; {found}"


def scenario(s, control):
    if "--hang" in sys.argv:
        return hangs(s, control)
    full = "--full" in sys.argv
    s.build(n=1, dp=3, pp=1, spares=6, timeout=60).up()
    for turn, word in enumerate(("alpha", "beta", "gamma")):
        s.need(s.whole(60), "the job is not whole")
        began = now()
        s.need(until(lambda t=began: s.records("Checkpointed", t + 2), 40), "no checkpoint")
        began, rank = now(), f"rank{turn if full else 1}"
        text = f"the dataset server is busy {word if control else ''}"
        s.order(rank, "raise", text=text, when="joined", new=True)
        if full:
            s.cli("restart", "--full", "--yes", "--reason", "new settings", "--wait", "0")
        else:
            s.signal(s.ranks(s.holders()[1]), signal.SIGKILL)
        s.need(until(lambda t=began: s.journal("obeyed", t), 60, 0.05), "no new rank started")
        s.unorder(rank)
    return not s.whole(75), s.brief()


main(scenario)
