"""A rerun with more --train-iters builds Megatron's index cache in every replica at once. A sound host is named.

The index takes 3 s to write, and the second host comes to it meanwhile. A first run has the same
timing, and is unharmed. --control keeps --train-iters, so that the rerun finds its index.
It needs MEGATRON_LM: a checkout of Megatron-LM 0.19 that `make test-megatron-lm` can run.
"""

import os

from lab import CONTROL, end, firstfault, scratch

if not os.environ.get("MEGATRON_LM"):
    end(2, "set-up: needs MEGATRON_LM")
folder = scratch()
arguments = "--global-batch-size 8 --lr-decay-iters 20 --override-opt_param-scheduler --data-cache-path cache --save-interval 100 "
first = firstfault(folder, arguments + "--train-iters 4", SLOW_INDEX=1).wait()
if first.status != 0 or first.told("Verdict"):
    end(2, f"set-up: the first run ended with {first.status}: {first.told()[-1:]}")
rerun = firstfault(
    folder, arguments + f"--train-iters {4 if CONTROL else 8}", SLOW_INDEX=1 if CONTROL else 2
).wait()
if (
    harm := rerun.told("Verdict:")
    + rerun.told("record ")
    + rerun.told("Plan:")
    + rerun.told("a strike")
):
    end(
        1,
        f"a rerun with no fault got: {' '.join(' '.join(harm).replace('[firstfault]', '').split())}",
    )
end(0 if rerun.status == 0 else 2, f"no verdict and no plan; exit status {rerun.status}")
