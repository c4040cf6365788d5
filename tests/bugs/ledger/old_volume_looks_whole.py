"""ledger-f2. Promise (README, Known issues; runbook): a plain `recover` loses a record only over a file system that was
rolled back to a snapshot, or a copy of an earlier release's directory.

c1 is given a new, empty disk and repaired. c0 goes down, and c1 and c2 commit a `pause`. Both lose power, and c1 comes
up on its former disk, as when the new mount is not in fstab. No snapshot and no copy is made: the folder above its
data directory is renamed back (--link: a symbolic link points back). A plain `recover` is taken, and the pause is lost.
--control: the data directory itself is renamed back, which is noticed.
"""

import json
import sys

from common import CONTROL, THREE, main, must, need, recovers, show

LINK = "--link" in sys.argv


def scenario(rig):
    rig.configure(THREE)
    config, volume = rig.config("c1"), rig.dir / "volume"
    config.write_text(config.read_text().replace('data = "c1"', 'data = "volume/c1"'))
    moved = volume / "c1" if CONTROL else volume
    old, new = rig.dir / "old", rig.dir / "new"

    def swap(away, back):
        if LINK and not CONTROL:
            back.mkdir(exist_ok=True)
            volume.unlink(missing_ok=True)
            volume.symlink_to(back)
        else:
            moved.rename(away)
            back.rename(moved) if back.exists() else moved.mkdir()

    swap(None, old) if LINK and not CONTROL else volume.mkdir()
    rig.idle_cluster()
    rig.kill("c1")
    swap(old, new)
    rig.start("c1")
    rig.await_health()
    rig.kill("c0")
    must(rig, "pause", at="c1", reason="only-c1-and-c2-know")
    rig.kill("c1", "c2")
    swap(new, old)
    if not recovers(rig, "c0", "c1"):
        return False, "recover was refused"
    need(lambda: "recover" in json.dumps(rig.history("c0")), 20, "the record of the recover")
    rig.start("c2")
    need(lambda: rig.status("c2"), 20, "c2")
    show(rig, "status")
    lost = "only-c1-and-c2-know" not in show(rig, "history").stdout
    return lost, f"a plain recover was taken, and the pause is {'lost' if lost else 'kept'}"


main(scenario)
