"""`firstfault sim merge` says ok though one machine's whole history, with half the hosts, is missing.

Four shares run on loopback. One folder is then left out, as when a copy fails. Any refusal, violation
or warning is right. The control merges all four, which must pass.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """
duration_s = 12
[job]
tp = 2
pp = 2
dp = 2
coordinators = 1
[[fault]]
kind = "gpu_fatal"
target = ["h1"]
at_s = 2
"""
folder = Path(tempfile.mkdtemp())
(folder / "job.toml").write_text(SCENARIO)


def sim(verb: str, *words: str) -> subprocess.Popen:
    command = ["firstfault", "sim", verb, "job.toml", "--machines", "127.0.0.[1-4]", *words]
    return subprocess.Popen(
        command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def merge(machines: range) -> tuple[int, str]:
    run = sim("merge", *(f"all/m{n}" for n in machines), "--out", f"merged{len(machines)}")
    said = run.communicate()[0]
    print(said)
    return run.returncode, said


sim("keys", "--credentials", "keys").communicate()
shares = [
    sim(
        "share",
        "--credentials",
        "keys",
        "--machine",
        str(n),
        "--out",
        f"all/m{n}",
        "--data",
        f"d{n}",
    )
    for n in range(4)
]
print(*(share.communicate(timeout=400)[0] for share in shares))
status, whole = merge(range(4))
if status or any(share.returncode for share in shares):
    print("set-up failed: the whole run does not pass")
    sys.exit(2)
if "--control" in sys.argv:
    print("all four histories: ok")
    sys.exit(0)
status, said = merge(range(3))
if status or re.search("missing|warning|no history|only 3", said, re.IGNORECASE):
    print("three histories of four: merge objects")
    sys.exit(0)
had, has = (re.search(r"([\d,]+) events acknowledged", each)[1] for each in (whole, said))
print(f"three histories of four: merge exits 0 with 'ok', having checked {has} of {had} events")
sys.exit(1)
