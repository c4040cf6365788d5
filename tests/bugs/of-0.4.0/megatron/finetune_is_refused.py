"""A new job cannot start from a checkpoint of torchrun's with `--finetune --load`, or `--ckpt-step`.

It is told to move a folder away that it has just made. Doing so changes nothing.
--control takes the same checkpoint by `--pretrained-checkpoint`, or by a plain `--load`.
"""

import shutil
import sys

from lab import CONTROL, end, firstfault, gap, scratch, torchrun

folder, usual = scratch(), "--global-batch-size 8 --train-iters 12 "
if torchrun(folder / "base", usual + "--exit-interval 8").wait().status != 0:
    end(2, "set-up: the first run under torchrun failed")
base = folder / "base/saved"
if "--ckpt-step" in sys.argv:
    flag, start = "--ckpt-step", f"--load {base}" + " --ckpt-step 4" * (not CONTROL)
else:
    flag, start = (
        "--finetune",
        f"--pretrained-checkpoint {base}" if CONTROL else f"--finetune --load {base}",
    )
if torchrun(folder / "plain", usual + start).wait().status != 0:
    end(2, "set-up: torchrun could not start from the checkpoint")
for attempt in 1, 2:
    ours = firstfault(folder / "ours", usual + start).wait()
    why = "".join(ours.told("has failed"))
    if ours.status == 0:
        apart, _ = gap(folder / "ours/saved", folder / "plain/saved", 12)
        end(int(apart > 1e-4), f"it trained, and ended {apart:.1e} from torchrun")
    if flag in why:
        end(0, f"refused by name: {why}")
    if "without firstfault" not in why:
        end(2, f"set-up: the job ended with {ours.status}: {ours.told()[-1:]}")
    shutil.move(folder / "ours/saved/firstfault", folder / f"away-{attempt}")  # as it says
end(
    1,
    f"{flag} runs under torchrun, and is refused twice, the second time after doing as told: {why.replace(str(folder), '')}",
)
