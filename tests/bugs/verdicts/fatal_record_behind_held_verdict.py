"""V7, V5, P11: a fatal record gets no verdict while an earlier verdict on that host is held.

An unchanged script, all defaults, no spare. h1's rank dies, the job is held, and then the kernel
logs Xid 79 there. Nothing says so, and `resume` starts the job again on the dead GPU.
With --control the record comes on h2, which no held verdict names.
"""

import time

from rig import CONTROL, XID_79, Rig, main


def story(rig):
    host = "h2" if CONTROL else "h1"
    rig.start()
    rig.signal_rank(1)
    rig.until("the job is held", lambda: rig.status()["condition"] == "held")
    time.sleep(3)
    rig.log(host, XID_79)

    def is_told():
        told = any(
            host in each["hosts"] and "hardware" in each["summary"] for each in rig.incidents()
        )
        return told or any(
            each["kind"] in ("record", "noted") for each in rig.host(host)["against"]
        )

    told = rig.until(f"{host}'s fatal record is acted on", is_told, 65, False)
    print(rig.cli("why", host)[1])
    logs = rig.folder / "data/agents" / host / "logs"
    before = set(logs.iterdir())
    print(rig.cli("resume"))
    time.sleep(15)
    started = sorted(each.name for each in set(logs.iterdir()) - before)
    return not told or bool(started), (
        f"Xid 79 on {host} told within 65 s: {bool(told)}; `resume` then started on it: {started}"
    )


main(Rig(22800, spares=0, elastic=False, timing={}), story)
