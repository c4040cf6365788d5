"""A slot gets two values, because repaired coordinators have forgotten an old `recover`.

1. After a power cut, an operator runs `recover` on intact disks. All three are then up again.
2. The ledger grows past a volume of 2,048 records.
3. The first block of c0's ledger.log is damaged. c0 restarts and is repaired. Then the same at c1.
4. c2 is cut off for under 2 s. c0 commits a `pause` with c1, answers 200, and dies before c1 has
   heard that it was chosen. An action at c2 then takes the same slot.

--crash: no disk is damaged. In place of step 3, c0 and c1 are killed as they write that volume.
--removed: each ledger.log is lost instead.
--control: step 1 has no `recover`. --undamaged: step 3 has only the restarts.
"""

import sys

sys.dont_write_bytecode = True
import threading
import time

from rig import (
    CONTROL,
    SetupFailed,
    crash_at_the_first_volume,
    main,
    must,
    need,
    quorum,
    say,
    slow_renames,
    until,
)

CRASH = "--crash" in sys.argv


def grow_and_damage(rig):
    for _ in range(2060):
        must(rig, "resume")
    need(lambda: all(any((rig.dir / c / "ledger").glob("0*")) for c in rig.names), 20, "a volume")
    for name in ("c0", "c1"):
        rig.kill(name)
        log = rig.dir / name / "ledger.log"
        if "--removed" in sys.argv:
            log.unlink()
        elif "--undamaged" not in sys.argv:
            with open(log, "r+b") as file:
                file.write(bytes(512))
        rig.start(name)
        rig.await_health()
        say(name, "has restarted, and all three answer 200 at /healthz")


def scenario(rig):
    rig.configure(("c0", "c1", "c2"), proxied=True)
    rig.idle_cluster()
    rig.kill("c0", "c1", "c2")
    rig.start("c0", "c1", env=slow_renames(rig) if CRASH else None)
    need(lambda: quorum(rig, "c0").get("needs_recover"), 40, "an offer of `recover`")
    if not CONTROL:
        need(lambda: rig.cli("recover", "--yes").returncode == 0, 20, "a plain `recover`")
    rig.start("c2")
    rig.await_health()
    if CRASH:
        crash_at_the_first_volume(rig, ("c0", "c1"), "c0")
        rig.start("c0", "c1")
        rig.await_health()
    else:
        grow_and_damage(rig)
    time.sleep(3)
    must(rig, "resume")
    time.sleep(1)

    def drops(ends, data):
        if b"Chosen" in data:
            is_dying.set()
        return is_dying.is_set() and "c0" in ends

    is_dying, second = threading.Event(), []
    rig.proxy.drops = lambda ends, data: "c2" in ends or drops(ends, data)
    first = must(rig, "pause", "c0", reason="the first value")["entry"]
    rig.kill("c0")
    thread = threading.Thread(target=lambda: second.extend(rig.act("c2", "resume")))
    thread.start()
    time.sleep(0.1)
    # The link comes back as c2 sends its request again.
    rig.proxy.drops = lambda ends, data: not heals(data)
    is_healed = threading.Event()

    def heals(data):
        if b"Prepare" in data and b"\xa2c2\xcf" in data.partition(b"Prepare")[2][:20]:
            is_healed.set()
        return is_healed.is_set()

    is_healed.wait(1)
    is_healed.set()
    thread.join()
    say("c0 answered:", first)
    say("c2 answered:", second[:2])
    rig.start("c0")
    until(lambda: rig.healthy("c0"), 12)
    rows = {}
    for name in rig.names:
        code, history, stale = rig.http(name, "/v1/history", last=5)
        if code != 200:
            raise SetupFailed(f"no history at {name}")
        rows[name] = [row["text"] for row in history if row["slot"] == first["slot"]]
        say(name, "stale" if stale else "confirmed", rows[name])
    say(rig.status("c1").get("attention"), rig.status("c1").get("notes"))
    is_forked = any(row != [first["text"]] for row in rows.values())
    return is_forked, f"`pause` got 200 in slot {first['slot']}, which now holds {rows}"


main(scenario)
