"""megatron-core 0.21, which the `megatron` extra and the version check admit, crashes the adapter. Nothing refuses it.

It needs MEGATRON_LM: a checkout of Megatron-LM 0.21 that torchrun can run. --control runs the tests' 0.19.2 instead.
"""

import os
import re

from lab import CONTROL, end, firstfault, gap, scratch, torchrun

if CONTROL:
    os.environ.pop("MEGATRON_LM", None)
elif not os.environ.get("MEGATRON_LM"):
    end(2, "set-up: needs MEGATRON_LM")
folder, arguments = scratch(), "--global-batch-size 8 --train-iters 4"
if torchrun(folder / "plain", arguments).wait().status != 0:
    end(2, "set-up: torchrun cannot run this checkout")
ours = firstfault(folder / "ours", arguments, "--local-hosts=2 --max-restarts=1").wait()
if ours.status == 0:
    apart, _ = gap(folder / "ours/saved", folder / "plain/saved", 4)
    end(int(apart > 1e-4), f"it trained, and ended {apart:.1e} from torchrun")
if "does not support" in ours.said:
    end(0, "the release is refused")
if error := re.search(r"\w+Error: .*", ours.said):
    end(
        1,
        f"{len(ours.told('Verdict:'))} verdicts, {len(ours.told('Plan:'))} restarts and no refusal: {error[0]}",
    )
end(2, f"set-up: the job ended with {ours.status}")
