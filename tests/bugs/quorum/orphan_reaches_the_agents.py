"""A record that a `recover` went on without still acts on the job when its holder returns.

c1 and c2 are cut off from c0 and the hosts, and record three actions, the last a `stop`. c1 is then
replaced on an empty disk, an operator runs `recover --absent-lost`, and the job goes on. Later c2's
network heals, and the hosts reach it 5 s before its peers do.
--at-once: it heals for all at the same moment, so it depends on who reconnects first.
--snapshot: c1's file system is rolled back instead, and the `recover` is a plain one. Needs a loop device.
--control: c1 and c2 record nothing while they are cut off.
"""

import sys

sys.dont_write_bytecode = True
import signal
import subprocess
import time

from rig import CONTROL, SetupFailed, main, must, need, quorum, ranks, say, until

SNAPSHOT = "--snapshot" in sys.argv


def sh(*command):
    subprocess.run(command, check=True)


def scenario(rig):
    rig.configure(("c0", "c1", "c2"), proxied=True, hosts_too=True, join_s=60)
    image, snapshot, data = rig.dir / "image", rig.dir / "snapshot", rig.dir / "c1"
    if SNAPSHOT:
        data.mkdir()
        sh("mkfs.ext4", "-q", "-I", "256", image, "32M")
        sh("mount", "-o", "loop", image, data)
        rig.mounts.append(data)
    # Only the three agents that were heard first are told of a `recover`. Here two are spares.
    rig.start(*rig.names, "h2", "h3")
    rig.await_health()
    time.sleep(5)
    rig.start("h0", "h1")
    need(lambda: len(ranks(rig)) == 2, 30, "the ranks")
    time.sleep(2)
    if SNAPSHOT:
        rig.send("c1", signal.SIGSTOP)
        sh("sync", "-f", data)
        sh("cp", image, snapshot)
        rig.send("c1", signal.SIGCONT)
    rig.proxy.split({"c1", "c2"})
    time.sleep(0.5)
    if not CONTROL:
        must(rig, "pause", "c2", reason="a switch is replaced")
        must(rig, "resume", "c2")
        must(rig, "stop", "c2", now=True)
    time.sleep(0.5)
    rig.kill("c1")
    if SNAPSHOT:
        sh("umount", data)
        sh("mount", "-o", "loop", snapshot, data)
    else:
        rig.wipe("c1")
    rig.proxy.split({"c2"})
    rig.start("c1")
    need(lambda: quorum(rig, "c0").get("needs_recover"), 40, "an offer of `recover`")
    done = rig.cli("recover", "--yes", *["--absent-lost"] * (not SNAPSHOT))
    if done.returncode:
        raise SetupFailed(done.stdout + done.stderr)
    rig.await_health("c0", "c1")
    time.sleep(12)
    before = ranks(rig)
    say("after `recover`:", rig.status("c0")["headline"], "ranks", before)
    if len(before) != 2:
        raise SetupFailed("the job did not go on")
    rig.proxy.broken = [] if "--at-once" in sys.argv else [{"c2", "c0"}, {"c2", "c1"}]
    rig.proxy.split(set())
    time.sleep(5)
    rig.proxy.broken = []
    until(lambda: rig.healthy("c2"), 20)
    time.sleep(8)
    for row in rig.history("c0"):
        say("  ", row["slot"], row.get("text", row))
    code, after, status = rig.act("c0", "resume")[0], ranks(rig), rig.status("c0")
    say(status["headline"], status["attention"], [p.name for p in (rig.dir / "c2").glob("super*")])
    return after != before or code != 200, (
        f"after c2's return {len(after & before)} of 2 ranks still run, and an action gets {code}."
        f" {status['quorum']['waiting_for'] or status['quorum'].get('warning')}"
    )


main(scenario, mounts=SNAPSHOT)
