"""One bit of a stored event flips at a running coordinator. Its searches lack it, and are unmarked.

--removed: the file is removed instead, as by a job that cleans up `*.log`.
--control: nothing is damaged.
"""

import sys

sys.dont_write_bytecode = True
import time

from rig import CONTROL, SetupFailed, main, need, say


def search(rig, at):
    code, page, stale = rig.http(at, "/v1/events", text="needle", limit=5000)
    is_whole = code == 200 and not stale and not page["more"] and not page["missing"]
    return len(page["events"]) if is_whole else None


def scenario(rig):
    rig.configure(("c0", "c1", "c2"))
    rig.idle_cluster()
    for n in range(10):
        if rig.post("c0", f"post-{n}", [f"needle {n}"])[0] != 200:
            raise SetupFailed("a post failed")
    need(lambda: all(search(rig, at) == 10 for at in rig.names), 20, "all ten events")
    path = max((rig.dir / "c0" / "bulk-0").glob("*.log"), key=lambda each: each.stat().st_size)
    if "--removed" in sys.argv and not CONTROL:
        path.unlink()
    elif not CONTROL:
        with open(path, "r+b") as file:
            file.seek(-300, 2)
            byte = file.read(1)[0]
            file.seek(-1, 1)
            file.write(bytes([byte ^ 1]))
    seen = []
    for _ in range(15):
        seen.append(search(rig, "c0"))
        time.sleep(1)
    done = rig.cli("events", "--grep", "needle")
    say(
        f"`events` exits {done.returncode}, with {done.stdout.count('needle')} lines: {done.stderr}"
    )
    short = [count for count in seen if count is not None and count < 10]
    return bool(short), (
        f"{len(short)} of 15 searches at c0 ended unmarked with too few of the 10 acknowledged events"
        f" ({sorted(set(short))}); c1 gives {search(rig, 'c1')}; c0 is healthy: {rig.healthy('c0')}"
    )


main(scenario)
