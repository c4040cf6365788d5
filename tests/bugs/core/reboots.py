"""A reboot as in reboot_skips_a_monitors_record.py: all processes end, and the next agent sees another boot_id."""

import os
import shutil
import uuid


def new_boot(s, h, **env):
    boot = s.root / f"boot-{uuid.uuid4().hex}"
    boot.mkdir()
    (boot / "id").write_text(f"{uuid.uuid4()}\n")
    inner = f'mount --bind {boot}/id /proc/sys/kernel/random/boot_id && exec {shutil.which("firstfault")} "$@"'
    (boot / "firstfault").write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{inner}' sh \"$@\"\n")
    (boot / "firstfault").chmod(0o755)
    s.env[h] = {"PATH": f"{boot}:{os.environ['PATH']}", **env}
