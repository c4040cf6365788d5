"""All three coordinators are up, and neither decide nor take a `recover`.

A `recover` went on without a record that only c2 holds. Later c0 and c1 restart together, and
`status` says to bring back the absent or to run `recover`. c2 is brought back.
--earlier: in place of that restart, the ledger had had an earlier `recover`, and both disks are lost.
--control: c2 returns before c0 and c1 restart, or there was no earlier `recover`.
"""

import sys

sys.dont_write_bytecode = True
import time

from rig import CONTROL, main, must, need, quorum, say, until

EARLIER = "--earlier" in sys.argv


def recover(rig, *flags):
    need(lambda: quorum(rig, "c0").get("needs_recover"), 40, "an offer of `recover`")
    time.sleep(3)
    need(lambda: rig.cli("recover", "--yes", *flags).returncode == 0, 30, "`recover`")
    rig.await_health("c0", "c1")


def scenario(rig):
    rig.configure(("c0", "c1", "c2"))
    if EARLIER:
        rig.busy_cluster()
        if not CONTROL:
            rig.kill("c0", "c1", "c2")
            rig.start("c0", "c1")
            recover(rig)
            rig.start("c2")
            rig.await_health()
    else:
        rig.idle_cluster()
    rig.kill("c0")
    must(rig, "pause", "c2", reason="the orphan")
    time.sleep(0.5)
    rig.kill("c1", "c2")
    for name in ("c0", "c1") if EARLIER else ("c1",):
        rig.wipe(name)
    rig.start("c0", "c1")
    recover(rig, "--absent-lost")
    if CONTROL or EARLIER:
        rig.start("c2")
        until(lambda: rig.healthy("c2"), 10)
    if not EARLIER:
        rig.kill("c0", "c1")
        rig.start("c0", "c1")
    if not (CONTROL or EARLIER):
        need(lambda: quorum(rig, "c0").get("needs_recover"), 40, "an offer of `recover`")
        say(quorum(rig, "c0")["waiting_for"])
        rig.start("c2")
    if until(
        lambda: all(map(rig.healthy, rig.names)) and "the orphan" in str(rig.history("c0")), 25
    ):
        return False, "c2 has rejoined, and `history` shows its record"
    done = rig.cli("recover", "--yes", "--absent-lost")
    say(done.stdout, done.stderr, rig.status("c0").get("notes"))
    code = rig.act("c0", "resume")[0]
    has_rejoined = until(lambda: all(map(rig.healthy, rig.names)), 10)
    return not has_rejoined, (
        f"all are up; c2 has rejoined: {bool(has_rejoined)}; `recover` exits {done.returncode};"
        f" an action gets {code}"
    )


main(scenario)
