"""V17: a slow host's verdict closes as "resumed" when the host is evicted, still slow.

With --stop the job is stopped instead, and the verdict never closes. With --control the host
really does get up to speed.
"""

import sys

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    rig.ask("h1.always", "time.sleep(1.0)")
    rig.until("h1 is named", rig.incidents)
    if CONTROL:
        (rig.folder / "ask/h1.always").unlink()
    else:
        print(
            rig.cli(
                *(
                    ["stop", "--yes"]
                    if "--stop" in sys.argv
                    else ["evict", "h1", "--yes", "--wait", 5]
                )
            )
        )
    wanted = "resumed" if CONTROL else "ended" if "--stop" in sys.argv else "replaced"
    rig.until("it closes", lambda: rig.incidents()[0]["closed"], 40, False)
    first = rig.incidents()[0]
    return first[
        "closed"
    ] != wanted, f"closed as {first['closed']!r} ({first['closing']}), wanted {wanted!r}"


main(Rig(22900, spares=0), story)
