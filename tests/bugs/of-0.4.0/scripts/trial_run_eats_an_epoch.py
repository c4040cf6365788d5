"""Lightning: after a `fast_dev_run`, the real run trains nothing of its first epoch, and exits 0.

The real run is of one epoch of 12 steps. With --limit the first run has `limit_train_batches=2` in
place of `fast_dev_run`, and no checkpoints. There is no fault. The control has no first run, and
with --ddp both runs are under torchrun.
"""

import sys

from lightning_kit import TOP
from trial import CONTROL, Run, conclude, need, script

is_ddp = "--ddp" in sys.argv
script(f"""{TOP}
    trials = {{
        "fast": {{"fast_dev_run": True}},
        "limit": {{"limit_train_batches": 2, "enable_checkpointing": False}},
    }}
    trainer = make_trainer(max_epochs=1, **trials.get(os.environ.get("TRIAL"), {{}}))
    trainer.fit(module := Module(), loader)
    note(steps=trainer.global_step, sum=summary(module))
""")
shape = "--nproc-per-node=2" if is_ddp else "--local-hosts=2"
if not CONTROL:
    first = Run(shape, ddp=is_ddp, TRIAL="limit" if "--limit" in sys.argv else "fast")
    if first.is_refused:
        conclude(False, "the trial run was refused")
    need(first.status == 0, "the trial run failed", first)
real = Run(shape, ddp=is_ddp)
print(real.output[-1500:])
if real.is_refused:
    conclude(False, "the real run was refused")
need(real.status == 0, "the real run failed", real)
conclude(real.last("steps") != 12, f"the real run exited 0 at step {real.last('steps')} of 12")
