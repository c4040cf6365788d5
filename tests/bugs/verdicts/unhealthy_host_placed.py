"""P15: a host whose health check fails is given a place when a job starts, with a spare ready."""

import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    assert rig.cli("stop", "--yes")[0] == 0
    if not CONTROL:
        (rig.folder / "h1.sick").touch()
    time.sleep(3)
    checks = rig.folder / "h1.checks"
    before = len(checks.read_text().split())
    rig.until("h1 is checked 3 more times", lambda: len(checks.read_text().split()) > before + 2)
    last, ready = checks.read_text().split()[-1], rig.status()["ready_spares"]
    started = time.time()
    print(rig.cli("start"))
    rig.trains(must=False, within_s=60)
    ran = any(each[1] == "h1" for each in rig.begun(started))
    return (
        ran and last == "fail",
        f"h1's last check: {last}; ready spares: {ready}; h1 ran a rank: {ran}",
    )


check = (
    "if [ -e @HOST.sick ]; then echo fail >> @HOST.checks; exit 1; fi; echo pass >> @HOST.checks"
)
main(Rig(22000, dp=2, agent={"health_check": ["sh", "-c", check], "health_interval_s": 1}), story)
