"""An unchanged script, which keeps its own checkpoint and gives the manual's hints."""

import os
import time
from pathlib import Path

import firstfault.watch

root = Path(os.environ["RIG_MARK"])
saved = root / f"saved-{os.environ['RANK']}"
for step in range(int(saved.read_text()) if saved.exists() else 0, 10**6):
    time.sleep(0.1)
    firstfault.watch.step(step + 1)
    with open(root / "steps", "a") as steps:
        print(step, os.environ["RIG_NAME"], file=steps)
    if (step + 1) % 10 == 0:
        saved.write_text(str(step + 1))
        firstfault.watch.checkpointed()
