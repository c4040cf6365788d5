"""python -m audit --failures 1320 --seed N"""

import argparse
import collections
import math
import multiprocessing
import signal
import sys
import tempfile
import time
from pathlib import Path

from audit import checks, history, run, shapes


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m audit", description="Check the promises.")
    parser.add_argument("--failures", type=int, default=1320, help="at least this many, in all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--short", action="store_true", help="one tiny cluster, and quick faults")
    names = [shape.name for shape in shapes.FULL]
    parser.add_argument("--only", nargs="+", choices=names, default=names, help="these clusters")
    parser.add_argument("--out", type=Path, help="a new folder; by default a temporary one")
    parser.add_argument("--judge", type=Path, help="run nothing, and check this earlier run")
    options = parser.parse_args()
    if options.judge:
        return judge(options.judge)
    if options.out and options.out.exists():
        parser.error(f"{options.out} already exists")
    out = (options.out or Path(tempfile.mkdtemp(prefix="firstfault-audit-"))).resolve()
    print(f"Histories, disks and logs are in {out}", flush=True)
    chosen = [shapes.SHORT] if options.short else [s for s in shapes.FULL if s.name in options.only]
    each, began_s = math.ceil(options.failures / len(chosen)), time.time()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    workers = [
        multiprocessing.Process(
            target=run.run, args=(shape, out / shape.name, each, options.seed, options.short)
        )
        for shape in chosen
    ]
    for worker in workers:
        worker.start()
    try:
        for worker in workers:
            worker.join()
    except KeyboardInterrupt:
        for worker in workers:
            worker.join(1)  # Ctrl-C has reached them too, and they are cleaning up.
            worker.terminate()
        return 130
    print(f"Ran for {time.time() - began_s:.0f} s")
    return judge(out) or int(any(worker.exitcode for worker in workers))


def judge(out: Path) -> int:
    totals: collections.Counter[str] = collections.Counter()
    paths = sorted(out.glob("*/history.jsonl"))
    violations = [] if paths else [f"traffic: {out} holds no history"]
    for path in paths:
        notes = history.load(path)
        totals.update(checks.counts(notes))
        violations += [f"{path.parent.name}: {text}" for text in checks.violations(notes)]
    for name, count in sorted(totals.items()):
        print(f"{count:>9,}  {name}")
    print(*violations, f"{len(violations)} violations", sep="\n")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
