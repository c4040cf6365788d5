"""After `recover`, a coordinator that has yet to learn of it takes the agents back to the ledger that was left.

Three coordinators are restored, and the agents are heard over 10 s later. c2 is cut off from its peers as `recover`
runs. The agents flip between the two ledgers, and sound hosts are convicted.
--slow: no cut; the coordinators are 0.3 s apart.  --early: the agents are up first.  --control: no cut, no delay.
"""

import contextlib
import sys
import time
from pathlib import Path

from kit import (
    CONTROL,
    HOSTS,
    SetupFailed,
    asks_for_recover,
    back_up,
    incidents,
    main,
    must,
    need,
    put_back,
    show,
)


def ranks(rig):
    found = set()
    for path in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            env = path.read_bytes()
            if (
                f"FF_RIG={rig.dir}\0".encode() in env
                and (path.parent / "comm").read_text() == "sleep\n"
            ):
                found.add(int(path.parent.name))
    return found


def scenario(rig):
    rig.configure(("c0", "c1", "c2"), proxied=True)
    rig.busy_cluster()
    need(lambda: len(ranks(rig)) == 2, 15, "the first ranks")
    back_up(rig)
    for _ in range(2):
        must(rig, "restart", reason="lost")
        time.sleep(1)
    rig.kill(*rig.names, *HOSTS)
    put_back(rig)
    if "--early" in sys.argv:
        rig.start(*HOSTS)
        time.sleep(4)
    rig.start(*rig.names)
    if "--early" not in sys.argv:
        rig.await_health()
        time.sleep(11)
        rig.start(*HOSTS)
    need(
        lambda: all(asks_for_recover(rig, name) for name in rig.names),
        30,
        "status asks for recover",
    )
    time.sleep(2)
    if "--slow" in sys.argv:
        rig.proxy.delay_s = 0.3
    elif not CONTROL:
        rig.proxy.isolate("c2")
    if rig.http("c0", "/v1/recover", {"actor": "me"})[0] != 200:
        raise SetupFailed("recover")
    must(rig, "start")
    time.sleep(5)
    rig.proxy.isolate()
    time.sleep(5)
    for words in (["history"], ["hosts"], ["status"]):
        show(rig, *words)
    print(sorted(path.name for path in rig.dir.rglob("rank-*.log")))
    joins = [(rig.dir / f"{host}.out").read_text().count("new ledger") for host in HOSTS]
    return (
        max(joins) > 1 or incidents(rig),
        f"changes of ledger by host: {joins}; {len(incidents(rig))} incidents; {len(ranks(rig))} of 2 ranks run",
    )


main(scenario)
