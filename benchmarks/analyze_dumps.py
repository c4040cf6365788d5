"""One cascaded hang in Flight Recorder dumps: `firstfault analyze` beside its peers.

    python -m benchmarks.analyze_dumps --nvrx UNPACKED_WHEEL [--world] [--dp 192]

Every tool reads the same files from a warm page cache, as a fresh process. Memory is the peak
of the summed proportional set sizes of the tool and its children.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import click
import psutil

from tests.analyze.traces import STEPS, Run, Shape, program

MAX_MEMORY_BYTES = 24 << 30  # a tool that needs more is stopped, to spare the machine
SAMPLE_S = 0.05


def measure(command: list[str], limit_s: float, env: dict[str, str]) -> tuple[str, str]:
    """A line of figures, and what the command printed."""
    with tempfile.TemporaryFile("w+") as output:
        began, used, peak = time.monotonic(), os.times(), 0
        process = psutil.Popen(command, stdout=output, stderr=output, env=os.environ | env)
        ended = ""
        while not ended:
            try:
                ended = f"exit {process.wait(SAMPLE_S)}"
            except psutil.TimeoutExpired:
                peak = max(peak, memory_bytes(process))
                if time.monotonic() - began > limit_s or peak > MAX_MEMORY_BYTES:
                    process.kill()
                    process.wait()
                    ended = "stopped unfinished"
        took_s, now = time.monotonic() - began, os.times()
        cpu_s = now.children_user + now.children_system - used.children_user - used.children_system
        output.seek(0)
        return f"{took_s:7.2f} s  {cpu_s:7.2f} CPU s  {peak / 1e6:7.0f} MB  {ended}", output.read()


def memory_bytes(process: psutil.Process) -> int:
    total = 0
    with suppress(psutil.Error):
        children = process.children(recursive=True)
        if not children:  # the exact figure is slow to get for a large process
            return process.memory_info().rss
        for each in (process, *children):
            with suppress(psutil.Error):
                total += each.memory_full_info().pss
    return total


@click.command()
@click.option("--dp", default=192, help="Replicas of 8 x 16 ranks.")
@click.option("--world", is_flag=True, help="List the world group in every dump.")
@click.option("--nvrx", type=click.Path(exists=True), help="nvidia-resiliency-ext, unpacked.")
@click.option("--fr-trace", is_flag=True, help="Also run PyTorch's fr_trace.")
@click.option("--limit-s", default=120.0, help="A tool that takes longer is stopped.")
@click.option("--keep", type=click.Path(path_type=Path), help="Make or reuse the dumps here.")
def main(
    dp: int, world: bool, nvrx: str | None, fr_trace: bool, limit_s: float, keep: Path | None
) -> None:
    shape = Shape(8, 16, dp)
    culprit = dp // 2 * 128 + 5 * 8 + 3
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep or Path(scratch, "dumps")
        if not folder.exists():
            step = len(program(shape, 5)) // STEPS
            Run(shape, hung={culprit: 3 * step + 1}).write(folder, keep=20, world=world)
        print(f"{shape.ranks:,} ranks, rank {culprit} hangs")
        ours = [sys.executable, "-m", "firstfault", "analyze", str(folder), "--json"]
        subprocess.run(ours, check=True, capture_output=True)  # warms the page cache
        for label, prefix in [("firstfault", [])] * 3 + [("  on one core", ["taskset", "-c", "0"])]:
            figures, output = measure([*prefix, *ours], limit_s, {})
            print(f"{label:<14}{figures}  names {json.loads(output)['ranks']}", flush=True)
        if nvrx:
            module = "nvidia_resiliency_ext.attribution.trace_analyzer.fr_attribution"
            command = [sys.executable, "-m", module, "--fr-path", str(folder), "-p", "trace_*"]
            figures, output = measure([*command, "--emit-stdout"], limit_s, {"PYTHONPATH": nvrx})
            rows = re.findall(r"\| ([\d,]+)$", output, re.MULTILINE)
            named = {int(rank) for row in rows for rank in row.split(",")}
            print(f"{'nvrx':<14}{figures}  {summary(named, culprit)}", flush=True)
        if fr_trace:
            module = "torch.distributed.flight_recorder.fr_trace"
            command = [sys.executable, "-m", module, str(folder), "-p", "trace_"]
            figures, output = measure(command, limit_s, {})
            rows = re.findall(r"missing ranks: \{([\d, ]+)\}", output)
            named = {int(rank) for row in rows for rank in row.split(",")}
            print(f"{'fr_trace':<14}{figures}  {summary(named, culprit)}", flush=True)


def summary(named: set[int], culprit: int) -> str:
    return f"names {len(named)} ranks, {'with' if culprit in named else 'without'} the culprit"


if __name__ == "__main__":
    main()
