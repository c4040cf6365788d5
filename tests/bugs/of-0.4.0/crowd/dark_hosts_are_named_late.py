"""192 of 448 hosts lose both networks for good, and many of them are not named within 60 s.

Real agents and a real coordinator, under `firstfault sim run`. They are twelve racks of 16. Within
60 s, some verdict must name each dark host or its rack. The control darkens four racks.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

DEADLINE_S, FAULT_S, END_S = 60.0, 25.0, 145.0
dark = 64 if "--control" in sys.argv else 192
SCENARIO = f"""
duration_s = {END_S}
[job]
tp = 1
pp = 4
dp = 112
coordinators = 1
spares = 4
[timing]
step_s = 10.0
collective_timeout_s = 600.0
resync_s = 10.0
[[fault]]
kind = "switch_down"
target = ["h192..h{191 + dark}"]
at_s = {FAULT_S}
"""
folder = Path(tempfile.mkdtemp())
(folder / "job.toml").write_text(SCENARIO)
run = subprocess.run(
    ["firstfault", "sim", "run", "job.toml", "--out", "out", "--packs", "4"], cwd=folder
)
if not (folder / "out/outcome.json").exists():
    print("set-up failed: no outcome")
    sys.exit(2)
outcome = json.loads((folder / "out/outcome.json").read_text())
if not outcome["faults"] or len(hosts := set(outcome["faults"][0]["hosts"])) != dark:
    print("set-up failed: the fault did not fire")
    sys.exit(2)


def named(within_s: float) -> set[str]:
    in_time = [each for each in outcome["verdicts"] if each["at_s"] <= FAULT_S + within_s]
    names = {name for each in in_time for name in (*each["hosts"], *each["switches"])}
    return {host for host in hosts if {host, f"rack{int(host[1:]) // 16}"} & names}


for each in outcome["verdicts"]:
    print(
        f"{each['at_s'] - FAULT_S:.1f} s: {len(each['hosts'])} hosts, and switches {each['switches']}"
    )
print(
    f"{dark} hosts went dark: {len(named(DEADLINE_S))} named in 60 s, {len(named(END_S))} in"
    f" {END_S - FAULT_S:.0f} s, by {len(outcome['verdicts'])} verdicts; the checker exits {run.returncode}"
)
sys.exit(named(DEADLINE_S) != hosts)
