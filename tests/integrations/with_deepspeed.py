"""Runs the example, or plain DeepSpeed on the batches in a file: [plain] STAGE [MISTAKE] [CUE]..."""

import json
import os
import runpy
from pathlib import Path

import torch
from cues import cue, dawdle, has

from firstfault.torch import Step, Training

example = runpy.run_path(str(Path(__file__).parents[2] / "examples/with_deepspeed.py"))
example = example["main"].__globals__
example["CONFIG"]["zero_optimization"]["stage"] = 1 if has("stage1") else 2
example["STEPS"], loss_of, reduce, track = 24, example["loss_of"], Step.reduce, Training.track


def on_cue(step, buffers):
    cue("pass", step.number)
    dawdle(2)
    reduce(step, () if has("no-buffers") else buffers)


if has("plain"):
    engine = example["build"]()
    for batches in json.loads(Path("../batches").read_text()):
        engine.backward(sum(loss_of(engine, batch) for batch in batches) / len(batches))
        engine.step()
    weights = engine.module.state_dict()
else:
    Step.reduce = on_cue
    if has("no-optimizer"):
        Training.track = lambda job, model, _, scheduler: track(job, model, scheduler)
    example["main"](".")
    weights = torch.load("model.pt") if os.environ["RANK"] == "0" else {}
torch.save(weights, f"end-{os.environ['RANK']}")
