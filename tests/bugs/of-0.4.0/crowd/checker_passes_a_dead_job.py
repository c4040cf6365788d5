"""`firstfault sim run` says ok, and exits 0, for a job that lay dead with no verdict for over 60 s.

The coordinator's processes are paused from outside just before the fault, as a stand-in for one that
is too far behind to decide. The scenario does not know of that, so the checker must find the verdict
late. It does for a dead GPU, which is the control. It does not for a fault of the whole job, or for
a wrong collective, because only virtual runs record the moment from which those are timed.

    --fault raise | storage_stall | mismatch
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

FAULT_S, END_S = 15.0, 95.0
FAULTS = {
    "raise": 'kind = "common_cause"\nmode = "raise"',
    "storage_stall": 'kind = "common_cause"\nmode = "storage_stall"',
    "mismatch": 'kind = "collective_mismatch"\ntarget = ["h1"]',
    "gpu": 'kind = "gpu_fatal"\ntarget = ["h1"]',
}
SCENARIO = """
duration_s = {end_s}
[job]
tp = 2
pp = 2
dp = 2
coordinators = 1
[timing]
step_s = 1.0
collective_timeout_s = 600.0
[[fault]]
id = "it"
at_s = {fault_s}
{fault}
"""


def coordinator(run: psutil.Process, out: Path) -> list[psutil.Process]:
    """The one process of this run that has the ledger open, and its children."""
    for process in run.children(recursive=True):
        with suppress(psutil.Error):
            paths = [each.path for each in process.open_files()]
            if any(str(out / "machine/data/c0") in p and "ledger" in p for p in paths):
                return [process, *process.children(recursive=True)]
    return []


def step(out: Path) -> int:
    command = ["firstfault", "status", "--json", "--config", out / "machine/cluster.toml"]
    with suppress(ValueError, KeyError):
        return json.loads(subprocess.run(command, capture_output=True).stdout)["step"]
    return 0


def main(fault: str) -> tuple[int, str]:
    folder = Path(tempfile.mkdtemp()).resolve()
    out, path = folder / "out", folder / "scenario.toml"
    path.write_text(SCENARIO.format(end_s=END_S, fault_s=FAULT_S, fault=FAULTS[fault]))
    run = psutil.Popen(
        ["firstfault", "sim", "run", path, "--out", out], stdout=subprocess.PIPE, text=True
    )
    until_s = time.monotonic() + 90
    while step(out) < 1:
        if time.monotonic() > until_s or run.poll() is not None:
            run.kill()
            return 2, "set-up failed: the job never trained"
        time.sleep(0.2)
    time.sleep(1)
    if not (paused := coordinator(run, out)):
        run.kill()
        return 2, "set-up failed: the coordinator was not found"
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    said = run.communicate(timeout=400)[0]
    print(said)
    if not (out / "outcome.json").exists():
        return 2, "set-up failed: no outcome"
    outcome = json.loads((out / "outcome.json").read_text())
    dead_s = END_S - max(outcome["steps_at_s"])
    if outcome["verdicts"] or not outcome["faults"] or dead_s < 65:
        return 2, f"set-up failed: {len(outcome['verdicts'])} verdicts, and dead for {dead_s:.0f} s"
    saw = f"{fault}: no step and no verdict for {dead_s:.0f} s"
    if run.returncode == 0:
        return 1, f"{saw}, and the checker exits 0: {said.strip().splitlines()[-1][:60]}"
    return 0, f"{saw}, and the checker objects: {outcome['violations'][0]}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--fault", choices=FAULTS, default="raise")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    status, line = main("gpu" if options.control else options.fault)
    print(line)
    sys.exit(status)
