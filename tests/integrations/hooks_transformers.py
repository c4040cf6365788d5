"""A Trainer script that leans on its hooks, and records what each is given."""

import copy
import json
import os
import random
import time
from pathlib import Path

import accelerate
import torch
import transformers
from accelerate.utils import gather
from cues import RANK, cue, has
from torch import nn

if has("ddp"):
    from transformers import Trainer
else:
    from firstfault.integrations.transformers import Trainer

torch.set_default_dtype(torch.float64)
torch.manual_seed(0)
X = torch.randn(60, 6)
Y = (X.sum(1) + torch.randn(60) > 0).long()


class Rows(torch.utils.data.Dataset):
    scale, epoch = 1.0, 0

    def __len__(self):
        return 48

    def __getitem__(self, index):
        return {"x": X[index] * self.scale + self.epoch / 10, "labels": Y[index]}

    def set_epoch(self, epoch):
        self.epoch = epoch


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.student = nn.Sequential(nn.Linear(6, 8), nn.Tanh(), nn.Linear(8, 2))
        self.teacher = copy.deepcopy(self.student).requires_grad_(False)

    def forward(self, x, labels):
        scores = self.student(x)
        agreement = (scores - self.teacher(x)).square().mean()
        return {"loss": nn.functional.cross_entropy(scores, labels) + agreement}


class Mine(Trainer):
    def training_step(self, wrapped, inputs, _):
        cue("pass", self.state.global_step)
        for pair in zip(model.teacher.parameters(), model.student.parameters(), strict=True):
            pair[0].data.lerp_(pair[1].data, 0.1)
        (loss := self.compute_loss(wrapped, inputs) / 2).backward()
        return loss.detach()


class Record(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    """It keeps its state under `args`, and the lead alone has its file."""

    def __init__(self, calls=(), figures=()):
        self._calls, self.figures = list(calls), list(figures)

    def state(self):
        return {"args": {"calls": self._calls, "figures": self.figures}, "attributes": {}}

    def note(self, state, hook, value=0.0):
        self._calls.append([f"{hook} {state.global_step}", value])
        with open(f"draws-{os.getpid()}", "a") as file:
            where = int(state.epoch or 0) if hook == "epoch" else state.global_step
            print(hook, where, "=", random.random(), float(torch.rand(())), file=file)

    def on_train_begin(self, args, state, control, **_):
        if state.is_world_process_zero:
            self.file = open("led", "a")  # noqa: SIM115

    def on_epoch_begin(self, args, state, control, **_):
        scale = [slowly(1 + state.epoch / 10) if trainer.is_world_process_zero() else None]
        (rows.scale,) = accelerate.utils.broadcast_object_list(scale)
        self.note(state, "epoch")

    def on_step_begin(self, args, state, control, **_):
        self.note(state, "begin")

    def on_log(self, args, state, control, logs, **_):
        self.note(state, "norm" if "grad_norm" in logs else "summary", logs.get("grad_norm", 0.0))
        if state.is_world_process_zero:
            print(RANK, file=self.file, flush=True)

    def on_epoch_end(self, args, state, control, **_):
        if trainer.is_world_process_zero():
            Path("epoch").write_text(str(slowly(state.epoch)))
        trainer.accelerator.wait_for_everyone()
        self.note(state, "read", float(Path("epoch").read_text()))
        own = slice(48 + trainer.accelerator.process_index, None, trainer.accelerator.num_processes)
        loss = trainer.accelerator.reduce(model(X[own], Y[own])["loss"].detach(), "mean")
        self.figures.append({"held_out": float(loss), "n": len(gather(Y[own]))})


class Timer(transformers.TrainerCallback):
    def on_epoch_begin(self, args, state, control, **_):
        if state.is_world_process_zero:
            self.began_s = time.time()

    def on_epoch_end(self, args, state, control, **_):
        if state.is_world_process_zero:
            print("the epoch took", time.time() - self.began_s)


def slowly(value):
    time.sleep(0.1)
    return value


arguments = transformers.TrainingArguments(
    "out", use_cpu=True, num_train_epochs=6, per_device_train_batch_size=2, optim="sgd",
    learning_rate=0.2, gradient_accumulation_steps=2, logging_steps=1, save_steps=4, report_to=[],
    dataloader_num_workers=1, disable_tqdm=True,
)  # fmt: skip
trainer = Mine(model := Model(), arguments, train_dataset=(rows := Rows()))
trainer.add_callback(record := Record())
trainer.add_callback(Timer)
trainer.train()
end = {"calls": record._calls, "figures": record.figures}
end["state"] = torch.cat([each.flatten() for each in model.state_dict().values()]).tolist()
Path(f"end-{RANK}.json").write_text(json.dumps(end))
