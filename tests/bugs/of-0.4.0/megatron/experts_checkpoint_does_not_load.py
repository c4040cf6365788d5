"""On Megatron-LM 0.16 with expert parallelism, torchrun cannot go on from the job's Megatron checkpoint.

Two replicas of two ranks, and then torchrun on the same four ranks. --control keeps the experts on each rank.
It needs MEGATRON_LM: a checkout of Megatron-LM 0.16 that `make test-megatron-lm` can run.
"""

import os
import re

from lab import CONTROL, end, firstfault, scratch, torchrun

if not os.environ.get("MEGATRON_LM"):
    end(2, "set-up: needs MEGATRON_LM")
folder = scratch()
arguments = "--global-batch-size 8 --lr-decay-iters 20 --override-opt_param-scheduler --num-experts 4 --disable-bias-linear "
arguments += (
    f"--moe-token-dispatcher-type allgather --expert-model-parallel-size {1 if CONTROL else 2} "
)
ours = firstfault(
    folder, arguments + "--train-iters 4", "--local-hosts=2 --nproc-per-node=2 --tp=2"
).wait()
if ours.status == 1 and "expert" in "".join(ours.told("has failed")) and not ours.figures():
    end(0, "refused by name before any step")
if ours.status != 0:
    end(2, f"set-up: the job ended with {ours.status}: {ours.told()[-1:]}")
plain = torchrun(folder, arguments + "--train-iters 6", ranks=4).wait()
if missing := re.search(r"Missing key in checkpoint state_dict: rng_state\S+", plain.said):
    end(1, f"torchrun on the same four ranks failed: {missing[0]}")
went_on = plain.status == 0 and plain.figures()[0][0] == "iteration 5/"
end(0 if went_on else 2, f"torchrun ended with {plain.status}, and began at {plain.figures()[:1]}")
