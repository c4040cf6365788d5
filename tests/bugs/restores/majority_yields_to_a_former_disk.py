"""The live ledger is given up for one former disk, with no operator's word, while a peer is paused.

The site is backed up, has a `recover`, and is then restored from the backup, with no agent running.
A `pause` is confirmed. c2 then starts on its former disk, and is rightly ignored. c1 is paused for 12 s.
--control: c1 is not paused.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import signal
import time

from rig import CONTROL, main, must, need, quorum, say, until

C = ("c0", "c1", "c2")


def scenario(rig):
    rig.configure(C)
    rig.idle_cluster(("h0", "h1"))
    rig.kill(*C)
    for c in C:
        shutil.copytree(rig.dir / c, rig.dir / f"{c}.backup")
    rig.start("c1", "c2")
    need(lambda: quorum(rig, "c1").get("needs_recover"), 40, "an offer of `recover`")
    need(lambda: rig.cli("recover", "--yes").returncode == 0, 30, "`recover`")
    rig.await_health("c1", "c2")
    rig.kill("c1", "c2")
    for c in C:
        (rig.dir / c).rename(rig.dir / f"{c}.former")
        (rig.dir / f"{c}.backup").rename(rig.dir / c)
    rig.start(*C)
    rig.await_health()
    slot = must(rig, "pause", reason="confirmed")["entry"]["slot"]

    def row():
        return next((r for r in rig.history("c0") or [] if r["slot"] == slot), None)

    before = row()
    rig.kill("c2")
    rig.wipe("c2")
    (rig.dir / "c2.former").rename(rig.dir / "c2")
    rig.start("c2")
    need(lambda: quorum(rig, "c2"), 30, "c2")
    time.sleep(3)
    say("with the former disk:", quorum(rig, "c0").get("members"))
    rig.await_health("c0", "c1")
    if not CONTROL:
        rig.send("c1", signal.SIGSTOP)
    time.sleep(12)
    rig.send("c1", signal.SIGCONT)
    until(lambda: rig.healthy("c0"), 20)
    aside = [c for c in C if list((rig.dir / c).glob("superseded*"))]
    say("healthy:", rig.healthy("c0"), quorum(rig, "c0").get("waiting_for"))
    return (
        row() != before or "c0" in aside,
        f"set aside: {aside}. Slot {slot} was {before}, and is {row()}",
    )


main(scenario)
