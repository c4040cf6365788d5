"""Each folder in incidents/ gets an answer that its expect.json accepts. There is no control."""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

if "--control" in sys.argv:
    print("no control: the other scripts here have those")
    sys.exit(0)
folders, wrong = sorted(Path(__file__).with_name("incidents").iterdir()), 0
for folder in folders:
    expect = json.loads((folder / "expect.json").read_text())
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(
            folder, f"{scratch}/job", ignore=shutil.ignore_patterns("expect.json")
        )
        said = subprocess.run(["firstfault", "analyze", copy, "--json"], capture_output=True).stdout
    got = json.loads(said or '{"outcome": "no answer", "hosts": []}')
    accepted = [(each["outcome"], sorted(each["hosts"])) for each in expect["acceptable"]]
    innocent = set(got.get("ranks", [])) & set(expect.get("never_blame_ranks", []))
    if (got["outcome"], sorted(got["hosts"])) not in accepted or (
        got["outcome"] == "attributed" and innocent
    ):
        wrong += 1
        print(f"{folder.name}: {got['outcome']} {got['hosts']}")
print(f"{wrong} of {len(folders)} incidents are wrong")
sys.exit(bool(wrong))
