"""V18, P22, P11: long after a slow host was swapped, its sound successor turns slow. Nobody is named,
and the first host's verdict is put down to the work, so that it counts towards no second origin.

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
    closed, against = rig.incidents()[0]["closed"], rig.host("h1")["against"]
    is_kept = closed == "confirmed" and any(each["incident"] == 1 for each in against)
    return (
        not (named and is_kept),
        f"{second} named: {bool(named)}; h1's verdict is {closed}, and against it: {against}",
    )


main(Rig(22800, spares=2, policy={"swap": "root"}), story)
