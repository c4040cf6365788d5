"""Megatron-LM's `pretrain` with the manual's two lines. It takes Megatron's arguments.

Under torchrun it is plain Megatron-LM. The CPU stands in for a GPU, by the project's own test helper.
With MEGATRON_LM it runs that checkout's pretrain_gpt.py, and otherwise the project's short script.

FAULTS is a list such as `kill:pass:1:7`: what, where, the job's rank or `*`, and Megatron's iteration.
Each happens once. PACE is a pause after each iteration while a replica is away, so that it comes back in time.
"""

import io
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

mock.Mock = (
    mock.MagicMock
)  # later releases write `torch.cuda.Stream | None`, and that is a mock here
RANK, ELASTIC = os.environ.get("RANK", "0"), "TORCHELASTIC_PLAIN" not in os.environ
sys.path[:0] = [
    os.path.join(os.environ["REPO"], "tests", name) for name in ("integrations", "pytorch")
]

import numpy
import with_megatron_lm as short
from cues import dawdle
from megatron.core.models.gpt import GPTModel
from megatron.training import get_args, initialize, training


def fault(here, iteration):
    for what, where, rank, at in (each.split(":") for each in os.environ.get("FAULTS", "").split()):
        mark = Path(f"fault-{where}-{RANK}-{at}")
        if (where, at) == (here, str(iteration)) and rank in (RANK, "*") and not mark.exists():
            mark.touch()
            if what.startswith("sleep"):
                time.sleep(float(what[5:]))
            elif what.startswith("freeze"):
                subprocess.Popen(["sh", "-c", f"sleep {what[6:]}; kill -CONT {os.getpid()}"])
                os.kill(os.getpid(), signal.SIGSTOP)
            else:
                time.sleep(float(what[4:] or 0))
                os.kill(os.getpid(), signal.SIGKILL)


def forward(model, *arguments, plain=GPTModel.forward, **options):
    fault("pass" if model.training else "eval", get_args().curr_iteration)
    return plain(model, *arguments, **options)


def save(iteration, *arguments, plain=training.save_checkpoint, **options):
    fault("presave", iteration)
    plain(iteration, *arguments, **options)
    fault("save", iteration)


def after(*arguments, plain=training.post_training_step_callbacks, **options):
    fault("after", get_args().curr_iteration + 1)
    dawdle(float(os.environ.get("PACE", 2)))
    time.sleep(float(os.environ.get("STEP_S", 0)))
    return plain(*arguments, **options)


def save_slowly(path, array, plain=numpy.save, **options):
    """SLOW_INDEX: storage on which a shuffle index takes 3 s to write."""
    plain(whole := io.BytesIO(), array, **options)
    with open(path, "wb", buffering=0) as file:
        file.write(whole.getbuffer()[: whole.tell() // 2])
        time.sleep(3 * ("train-shuffle" in str(path)))
        file.write(whole.getbuffer()[whole.tell() // 2 :])


def build_late(*arguments, plain=training.build_train_valid_test_datasets):
    """SLOW_INDEX: the second host comes to its data some seconds after the first."""
    limit = time.monotonic() + 20 * (RANK == "1")
    while time.monotonic() < limit and len(list(Path("cache").glob("*train-shuffle*"))) < int(
        os.environ["SLOW_INDEX"]
    ):
        time.sleep(0.05)
    return plain(*arguments)


if __name__ == "__main__":
    if "SLOW_INDEX" in os.environ:
        numpy.save, training.build_train_valid_test_datasets = save_slowly, build_late
    del __file__  # or the process that Megatron spawns for its saves would import all this again
    os.environ["CUDA_DEVICE_MAX_CONNECTIONS"] = "1"
    initialize._compile_dependencies = int  # which needs CUDA's compiler
    training.warmup_training_kernels = lambda *_, **__: None  # 0.21's, which need a GPU
    GPTModel.forward, training.save_checkpoint = forward, save
    training.post_training_step_callbacks = after
    if ELASTIC:
        from firstfault.integrations.megatron.lm import make_elastic

        make_elastic(checkpoint_steps=int(os.environ.get("CHECKPOINT_STEPS", 100)))
    if short.CHECKOUT:
        script = Path(short.CHECKOUT, "pretrain_gpt.py")
        exec(compile(script.read_text(), script, "exec"), {"__name__": "__main__"})
    else:
        short.pretrain_briefly()
