"""A file system in an image file, whose power can be cut. It needs root and a loop device.

Importing this moves the script into a mount namespace of its own, so import it before `trial`.
A cut stops the job's processes and copies the image, which holds only what the kernel has sent to
the device. Mounting that copy is what a reboot does.
"""

import atexit
import os
import subprocess
import sys
import time
from contextlib import suppress

import psutil

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.environ["HAS_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])

MAKERS = {
    "ext4": ["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0"],
    "fast_commit": ["mkfs.ext4", "-q", "-O", "fast_commit"],
    "xfs": ["mkfs.xfs", "-q"],
    "btrfs": ["mkfs.btrfs", "-q"],
}


def shell(*words):
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


class Disk:
    def __init__(self, folder, kind="ext4"):
        self.folder, self.image = folder, folder.with_suffix(".image")
        self.copy = folder.with_suffix(".copy")
        folder.mkdir()
        shell("truncate", "-s", "400M", self.image)
        shell(*MAKERS[kind], self.image)
        shell("mount", "-o", "loop", self.image, folder)
        atexit.register(subprocess.run, ["umount", "-l", folder])

    def cut(self):
        shell("cp", "--sparse=always", self.image, self.copy)

    def reboot(self):
        shell("umount", self.folder)
        self.copy.replace(self.image)
        shell("mount", "-o", "loop", self.image, self.folder)


def freeze(run):
    """Returns once no thread of the run is in a system call."""
    for each in (family := list(run.family())):
        with suppress(psutil.Error):
            each.suspend()
    for each in family:
        with suppress(psutil.Error):
            while any(psutil.Process(t.id).status() == "disk-sleep" for t in each.threads()):
                time.sleep(0.005)
    return family
