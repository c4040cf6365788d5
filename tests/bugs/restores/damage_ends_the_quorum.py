"""A coordinator that a majority needs restarts itself over a bulk file, and then cannot vote.

One of three coordinators died a second ago. One bit flips in a bulk segment of c1, and a search reads it.
--control: no bit flips.
"""

import sys

sys.dont_write_bytecode = True
import time

from rig import CONTROL, main, must, need, quorum, until


def scenario(rig):
    rig.configure(("c0", "c1", "c2"))
    rig.idle_cluster(("h0", "h1"))
    for i in range(10):
        need(lambda: rig.post("c0", f"a{i}", [f"plain line {i}"])[0] == 200, 20, "a post")
    rig.kill("c2")
    time.sleep(1)
    must(rig, "resume")
    path = max((rig.dir / "c1/bulk-0").glob("0*.log"), key=lambda p: p.stat().st_size)
    if not CONTROL:
        with open(path, "r+b") as file:
            data = file.read()
            file.seek(len(data) // 2)
            file.write(bytes([data[len(data) // 2] ^ 1]))
    rig.http("c1", "/v1/events")
    time.sleep(3)
    ok = until(lambda: rig.act("c0", "resume")[0] == 200, 19)
    return not ok, f"an action is decided: {bool(ok)}. {quorum(rig, 'c0').get('waiting_for')}"


main(scenario)
