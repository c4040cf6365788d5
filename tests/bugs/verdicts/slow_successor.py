"""V18, P22, P11: long after a slow host was swapped, its sound successor turns slow. Nobody is named,
and the first host, which is still slow, is released into the pool.

With --control a host in another place turns slow instead.
"""

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    rig.ask("h1.always", "time.sleep(1.0)")
    rig.until("h1 is swapped", lambda: rig.holder(1) == "s0")
    rig.trains(steps=120)  # s0 keeps up with its twins, so the work is not the cause
    second = "h2" if CONTROL else "s0"
    rig.ask(f"{second}.always", "time.sleep(1.0)")
    named = rig.until(
        f"{second} is named", lambda: any(second in i["hosts"] for i in rig.incidents()), 60, False
    )
    standing = rig.host("h1")["standing"]
    return (
        not named or standing != "quarantined",
        f"{second} named: {bool(named)}; h1 is {standing}",
    )


main(Rig(22800, spares=2, policy={"swap": "root"}), story)
