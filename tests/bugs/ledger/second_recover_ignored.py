"""A `recover` that counted on a coordinator that then fails makes every later `recover` useless.

All five were down. c4 stays away, and c3 comes up on a disk whose syncs hang (strace). The operator
runs `recover`, which times out, takes c3 down, and runs it again with three sound ones up.
Control: the first `recover` is left out.
"""

import time

from rig import CONTROL, main, need

HANG = ["strace", "-f", "-qq", "-o", "/dev/null", "--seccomp-bpf", "-e", "trace=fdatasync",
        "-e", "inject=fdatasync:delay_enter=100000000"]  # fmt: skip


def scenario(rig):
    rig.configure(tuple(f"c{n}" for n in range(5)))
    rig.idle_cluster()
    rig.kill(*rig.names)
    rig.wipe("c3")
    rig.start("c0", "c1", "c2")

    def states():
        return [each["state"] for each in rig.status("c0").get("quorum", {}).get("members", ())]

    need(lambda: states()[:3] == ["catching_up"] * 3, 30, "three to be up")
    rig.start("c3", under=HANG)
    need(lambda: states()[3] != "unreachable", 60, "c3 to be heard")
    if not CONTROL:
        print("first recover:", rig.http("c0", "/v1/recover", {"actor": "operator"})[0])
    rig.kill("c3")
    time.sleep(4)
    print(rig.status("c0")["attention"][:1])
    answers = [rig.http(name, "/v1/recover", {"actor": "operator"})[0] for name in ("c0", "c1")]
    decided = rig.act("c0", "pause")[0]
    return (
        decided != 200,
        f"with 3 of 5 up on intact disks, recover gave {answers}, then an action {decided}",
    )


main(scenario)
