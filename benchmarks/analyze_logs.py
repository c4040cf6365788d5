"""How fast logs are read on one core, and how long a whole job's logs take.

python -m benchmarks.analyze_logs
"""

import os
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from firstfault.evidence.logs.classify import classify
from tests.analyze.incidents import Incident
from tests.analyze.traces import Shape

LINES = 400_000
FIRSTFAULT = [sys.executable, "-m", "firstfault"]


def cpu_s(command: list[str], stdin: Path | None = None) -> float:
    """The CPU time of a command and its children, start-up included."""
    before = os.times()
    with open(stdin or os.devnull) as source:
        subprocess.run(command, stdin=source, stdout=subprocess.DEVNULL, check=True)
    after = os.times()
    return sum(after[2:4]) - sum(before[2:4])


def main() -> None:
    rng = random.Random(0)
    sample = [line for lines in Incident(0, ("hang",)).text.values() for line in lines]
    errors = [line for line in sample if classify(line).role != "benign"]
    # An address of letters gives every line a new shape, which defeats the cache.
    unique = [f"{rng.choice(errors)} at {rng.randbytes(8).hex()}" for _ in range(LINES)]
    mixes = {
        "a failed job's logs": rng.choices(sample, k=LINES),
        "errors only": rng.choices(errors, k=LINES),
        "errors, no two alike": unique,
    }
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "rank0.log")
        for name, lines in mixes.items():
            path.write_text("\n".join(lines))
            classify_s = cpu_s([*FIRSTFAULT, "classify", "--json"], path)
            analyze_s = cpu_s([*FIRSTFAULT, "analyze", scratch])
            rates = f"classify {LINES / classify_s:9,.0f}  analyze {LINES / analyze_s:9,.0f}"
            print(f"{name:<22}{rates}  lines per CPU second")
    with tempfile.TemporaryDirectory() as scratch:
        incident = Incident(1, ("silent",), shape=Shape(8, 16, 192), per_host=8)
        incident.write(Path(scratch))
        began = time.monotonic()
        output = subprocess.check_output([*FIRSTFAULT, "analyze", scratch], text=True)
        right = re.match(rf"Verdict: attributed {min(incident.culprits)}:", output) is not None
        print(f"24,576 ranks: {time.monotonic() - began:.1f} s, {'right' if right else 'WRONG'}")
        print(output.splitlines()[-1])


if __name__ == "__main__":
    main()
