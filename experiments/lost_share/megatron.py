"""Times the step in which a replica dies, and a calm one, on real Megatron-Core on the CPU.

    python -m experiments.lost_share.megatron FOLDER

Three replicas have four stages each. A microbatch sleeps for 0.1 s forward and 0.2 s backward in
each stage, and a step has twelve. A middle stage is killed as step 12 begins. The weights
are held against Megatron's own run under torchrun. Run it on two commits to compare them.
"""

import re
import sys
from pathlib import Path
from statistics import median

from tests.integrations.test_megatron import compare
from tests.integrations.trainers import HERE, under_ddp, under_firstfault

SLEEPS = """
    losses = model(tokens[:, :-1], places, None, labels=tokens[:, 1:])
    if not has("ddp"):
        time.sleep(0.1)
        losses.register_hook(lambda _: time.sleep(0.2))
    return losses, loss_of
"""
CHANGES = {
    "import os\n": f"import os, sys, time\nsys.path.insert(0, {str(HERE)!r})\n",
    "= 16, 16, 64": "= 24, 16, 64",
    "num_layers=2 * CHUNKS": "num_layers=PP",
    "\n    return model(tokens[:, :-1], places, None, labels=tokens[:, 1:]), loss_of\n": SLEEPS,
    'cue("after", result.step)': 'print("AT", os.environ["RANK"], result.step, time.time())',
    "checkpoint_steps=5": "checkpoint_steps=100",
}

if __name__ == "__main__":
    (folder := Path(sys.argv[1]).resolve()).mkdir()
    text = (HERE / "with_megatron.py").read_text()
    for old, new in CHANGES.items():
        if old not in text:
            sys.exit(f"the test's script no longer has {old!r}")
        text = text.replace(old, new)
    (script := folder / "script.py").write_text(text)
    settings = "pp=4", "sharded", "overlap", "steps=14"
    cues = "kill:pass:5:11", "await:pass:0:12"
    ours = under_firstfault(folder / "ours", script, *settings, *cues, ranks=12, shape=["--pp=4"])
    compare(ours, under_ddp(folder / "theirs", script, *settings, ranks=4), 12)
    said = re.findall(r"AT 0 (\d+) ([\d.]+)", (ours / "said").read_text())
    at_s = {int(step): float(each) for step, each in said}
    calm_s = median(at_s[step] - at_s[step - 1] for step in range(8, 12))
    print(f"A calm step takes {calm_s:.3f} s, and the fault's {at_s[12] - at_s[11]:.3f} s")
