"""`replay` blames the sound bundle when verdict.json was saved again with a byte-order mark.

--control leaves the export as it is. REPO is the repository, for a stored incident.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as folder:

    def firstfault(*arguments):
        return subprocess.run(
            ["firstfault", *arguments], cwd=folder, capture_output=True, text=True, timeout=60
        )

    stored = Path(os.environ.get("REPO", "."), "tests/fixtures/data-0.2.0.dev1/coordinator")
    if (
        not stored.is_dir()
        or not shutil.copytree(stored, f"{folder}/data")
        or firstfault("export", "1", "-d", "data", "-o", "out").returncode
    ):
        print("set-up failed: no incident could be exported")
        sys.exit(2)
    verdict = Path(folder, "out/verdict.json")
    if "--control" not in sys.argv:
        verdict.write_bytes(b"\xef\xbb\xbf" + verdict.read_bytes())
    done = firstfault("replay", "out")
wrong = done.returncode != 0 and "verdict.json" not in done.stderr
print("BUG:" if wrong else "ok:", done.returncode, done.stderr.strip().splitlines()[-1:])
sys.exit(int(wrong))
