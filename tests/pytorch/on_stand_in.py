"""Runs $SCRIPT on the paths of a GPU, with its gradients crossing over the stand-in for NCCL."""

import os
import runpy
import threading

import device
import stand_in_nccl
import torch

from firstfault.torch.state import tracked as state
from firstfault.torch.transport import world

device.as_if_on_a_device()
stream = stand_in_nccl.Stream()
stand_in_nccl.install(setattr, lambda _: stream)
world.World.reduces_over_nccl = property(lambda _: True, lambda *_: None)
state.State.devices = lambda _: {torch.device("cpu")}
# Even the first call waits for the sums, as a script's own `torch.cuda.synchronize()` would.
state.State.settle = lambda *_, **__: stream.work.join()
torch.cuda._sleep = lambda _: stream.work.put(threading.Event().wait)
runpy.run_path(os.environ["SCRIPT"])
