"""An unused port that went down earlier convicts a sound host, once any probe of it fails.

core-g1 (V6, V10): h1 logs that an unused port is down, and the job trains on for 16 s. Then its
training link flaps for 6 s, under a stall limit of 20 s. It is named, swapped and struck.
--silent: the 6 s cut is in the switch, and the host logs nothing of it.

--start is core-g2 (V2, V10): every host logs that an unused port is down as the job starts, and
only h1's training port dies. All three hosts are named, and the job is held.

--load is core-g3 (V6, V10, B13): an unchanged script is loading after a restart when h1's unused
port goes down. 14 s later h1 is cut off for 3 s, with a limit of 10 s, while no rank needs it.
It is named, and the whole job is restarted again.

--control: no unused port goes down.
"""

import signal
import sys
import time

from kit import DOWN, UP, main, now, rules, until  # isort: skip

UNUSED = DOWN.replace("5e", "6e").replace("ib0", "ib7")


def flap(s, control):
    s.build(n=1, dp=3, pp=1, spares=1, timeout=20).up()
    if not control:
        s.kernel("h1", UNUSED)
    time.sleep(16.5)
    s.need(s.journal("step", now() - 2) and not s.named(), "the job did not train on")
    is_logged = "--silent" not in sys.argv
    s.isolate("flap", ["h1"], "train")
    s.kernel("h1", *[DOWN] * is_logged)
    s.say("the link is down")
    time.sleep(6)
    s.heal("flap")
    s.kernel("h1", *[UP] * is_logged)
    s.say("the link is up")
    s.whole(30)
    time.sleep(3)
    # A flap of 6 s may get a provisional verdict, which must close with nothing held against it.
    rulings, closed = s.records("Ruling"), s.records("Dismiss")
    is_undone = len(rulings) == len(closed) and all(r["verdict"]["provisional"] for r in rulings)
    acted = s.plans() or s.aside() or s.records("Lasted") or s.records("Close")
    is_wrong = acted or not is_undone or set(s.named()) - {"h1"}
    return is_wrong, f"{rules(s)}; aside {s.aside()}; {s.brief()}"


def start(s, control):
    s.build(n=1, dp=3, pp=1, spares=1, timeout=10)
    go = s.root / "go"
    s.order("all", "await", path=str(go), when="import", new=True)
    s.up(wait=False)
    s.need(until(lambda: len(s.journal("obeyed")) == 3, 60), "the ranks did not start")
    for host in () if control else s.all_hosts:
        s.kernel(host, UNUSED)
    s.isolate("port", ["h1"], "train")
    s.kernel("h1", DOWN)
    time.sleep(15)
    go.touch()
    until(s.named, 60)
    time.sleep(5)
    return s.named() != ["h1"], f"{rules(s)}; {s.brief()}"


def load(s, control):
    s.build(n=1, dp=3, pp=1, spares=2, elastic=False, policy="max_full_restarts = 3").up()
    go = s.root / "go"
    s.order("all", "await", path=str(go), when="import", new=True)
    s.signal(s.ranks("h0"), signal.SIGKILL)
    s.need(until(lambda: len(s.journal("obeyed")) == 3 and s.plans(), 60), "no restart")
    began = now()
    if not control:
        s.kernel("h1", UNUSED)
    time.sleep(14)
    s.need(not rules(s, began), "a verdict came before the cut")
    s.isolate("flap", ["h1"], "train")
    s.say("the link is down")
    time.sleep(3)
    s.heal("flap")
    time.sleep(3)
    go.touch()
    s.need(until(lambda: rules(s, began) or s.journal("step", began), 60), "it did not train")
    return s.named(began), f"{rules(s, began)}; {len(s.plans(began))} more plans"


main(start if "--start" in sys.argv else load if "--load" in sys.argv else flap)
