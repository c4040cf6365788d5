"""Each named folder of incidents/ gets an answer from `analyze` that its expect.json accepts.

    incidents.py [--control] [--in FOLDER] [NAME...]

With --control, its twin in controls/ is run, which leaves the trigger out.
Beside `acceptable` and `never_blame`, an expect.json may have:

    never_clear   hosts that must not be listed under "Not to blame"
    first_lead    a host: the only right answer names nobody, and has that as its first lead
    or_skipped    words: any answer that names nobody is right too, if a file is skipped with them
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


def wrong_with(folder):
    """What is wrong with the answer, or "", and the answer."""
    expect = json.loads((folder / "expect.json").read_text())
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(
            folder, f"{scratch}/job", ignore=shutil.ignore_patterns("expect.json")
        )
        ran = subprocess.run(
            ["firstfault", "analyze", copy, "--json"], capture_output=True, text=True, timeout=120
        )
    words = expect.get("or_skipped")
    if not ran.stdout:
        said = f"exit {ran.returncode}: {ran.stderr.strip()[-200:]}"
        return ("" if words and words in ran.stderr else "no answer"), said
    got = json.loads(ran.stdout)
    outcome, hosts = got["outcome"], sorted(got["hosts"])
    said = f"{outcome} {hosts}: {got['summary']}"
    if words and not hosts and words in json.dumps([got["skipped"], got["notes"]]):
        return "", said
    if outcome == "attributed" and (blamed := set(hosts) & set(expect["never_blame"])):
        return f"blames {', '.join(sorted(blamed))}", said
    if cleared := {each["host"] for each in got["cleared"]} & set(expect.get("never_clear", [])):
        return f"says that {', '.join(sorted(cleared))} is not to blame", said
    if lead := expect.get("first_lead"):
        is_led = not hosts and [x["host"] for x in got["leads"][:1]] == [lead]
        return ("" if is_led else f"does not give {lead} as a mere lead, and the first"), said
    accepted = [(each["outcome"], sorted(each["hosts"])) for each in expect["acceptable"]]
    return ("" if (outcome, hosts) in accepted else "not an accepted answer"), said


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("names", nargs="*")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--in", dest="area", type=Path, default=Path(__file__).parent)
    args = parser.parse_args()
    root = args.area / ("controls" if args.control else "incidents")
    folders = [root / name for name in args.names] or sorted(root.iterdir())
    wrong = 0
    for folder in folders:
        why, said = wrong_with(folder)
        wrong += bool(why)
        print(f"{folder.name}: {'WRONG, ' + why if why else 'right'}; got {said}")
    if len(folders) > 1:
        print(f"{wrong} of {len(folders)} are wrong")
    return int(bool(wrong))


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        status = 2
    sys.exit(status)
