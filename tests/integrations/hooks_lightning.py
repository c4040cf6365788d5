"""A Lightning script that leans on its hooks, and records what each is given."""

import copy
import json
import os
import random
import time
from pathlib import Path

import lightning
import torch
import torch.distributed as dist
import torchmetrics
from cues import RANK, cue, has
from lightning.pytorch import callbacks, cli, loggers
from torch import nn
from torch.utils.data import DataLoader, Dataset, IterableDataset

from firstfault.integrations.lightning import Strategy

torch.set_default_dtype(torch.float64)
lightning.seed_everything(3)
X = torch.randn(60, 6)
Y = (X.sum(1) + torch.randn(60) > 0).long()


class Rows(Dataset):
    scale, epochs = 1.0, 0

    def __len__(self):
        return 48

    def __getitem__(self, index):
        return X[index] * self.scale, Y[index], self.epochs

    def set_epoch(self, _):
        self.epochs += 1  # which Lightning never calls


class Shard(IterableDataset):
    def __iter__(self):
        return iter(list(zip(X[48:], Y[48:], strict=True))[trainer.global_rank :: 3])


class Module(lightning.LightningModule):
    def __init__(self, classes=2):
        super().__init__()
        self.save_hyperparameters()
        self.student = nn.Sequential(nn.Linear(6, 8), nn.Tanh(), nn.Linear(8, classes))
        self.teacher = copy.deepcopy(self.student).requires_grad_(False)
        self.register_buffer("batches", torch.tensor(0))
        self.r2, self.pearson = torchmetrics.R2Score(), torchmetrics.PearsonCorrCoef()
        self.mean, kinds = torchmetrics.MeanMetric(), (torchmetrics.StatScores, torchmetrics.Recall)
        self.scores = torchmetrics.MetricCollection([each("binary") for each in kinds])

    def on_load_checkpoint(self, checkpoint):
        assert checkpoint["hyper_parameters"] == {"classes": 2} and checkpoint["optimizer_states"]

    def on_train_epoch_start(self):
        rows.scale = self.trainer.strategy.broadcast(self.trainer.is_global_zero and self._slow())

    def _slow(self):
        time.sleep(0.1)
        return 1 + self.current_epoch / 10

    def training_step(self, batch, index):
        cue("pass", self.global_step)
        assert not batch[2].any()
        for teacher, student in zip(
            self.teacher.parameters(), self.student.parameters(), strict=True
        ):
            teacher.data.lerp_(student.data, 0.1)
        scores = self.student(batch[0])
        loss = nn.functional.cross_entropy(scores, batch[1])
        self.r2.update(scores, batch[0][:, :2])
        self.pearson.update(scores[:, 1].detach(), batch[1].double())
        self.scores.update(scores.argmax(1), batch[1])
        self.mean.update(loss)
        if index % 4 == 2:
            self.running = float(self.mean.compute())
            self.mean.reset()
        return loss + (scores - self.teacher(batch[0])).square().mean() * self.batches / 100

    def on_after_backward(self):
        if not self.trainer.fit_loop._should_accumulate():
            norm = nn.utils.clip_grad_norm_(self.student.parameters(), 0.3)
            record.note(self.trainer, "norm", float(norm))

    def on_train_batch_end(self, outputs, *_):
        self.batches += 1
        self.log("loss", outputs["loss"], on_step=False, on_epoch=True, sync_dist=True)

    def validation_step(self, batch):
        loss = nn.functional.cross_entropy(self.student(batch[0]), batch[1])
        self.log("held_out", loss, sync_dist=True)

    def on_train_epoch_end(self):
        if self.trainer.is_global_zero:
            Path("epoch").write_text(str(self._slow()))
        dist.barrier()
        record.note(self.trainer, "read", float(Path("epoch").read_text()))
        figures = {
            name: float(self.trainer.callback_metrics[name]) for name in ("loss", "held_out")
        }
        figures |= {"r2": float(self.r2.compute()), "pearson": float(self.pearson.compute())}
        figures["true positives"] = int(self.scores.compute()["BinaryStatScores"][0])
        record.figures.append(figures | {"running": self.running})
        for each in self.r2, self.pearson, self.scores, self.mean:
            each.reset()

    def configure_optimizers(self):
        return torch.optim.SGD(self.student.parameters(), 0.1)


class Record(lightning.Callback):
    """It keeps its state by the checkpoint's hooks, and the lead alone has its file."""

    def __init__(self):
        self.calls, self.figures = [], []

    def note(self, trainer, hook, value=0.0):
        self.calls.append([f"{hook} {trainer.current_epoch} {trainer.global_step}", value])

    def draw(self, trainer, hook):
        with open(f"draws-{os.getpid()}", "a") as file:
            where = trainer.current_epoch if "epoch" in hook else trainer.fit_loop.total_batch_idx
            print(hook, where, "=", random.random(), float(torch.rand(())), file=file)

    def on_train_start(self, trainer, _):
        if trainer.is_global_zero:
            self.file = open("led", "a")  # noqa: SIM115

    def on_train_epoch_start(self, trainer, _):
        self.note(trainer, "epoch_start")
        self.draw(trainer, "epoch_start")
        self.began_s = time.time() if trainer.is_global_zero else None

    def on_train_epoch_end(self, trainer, _):
        if trainer.is_global_zero:
            print("the epoch took", time.time() - self.began_s)

    def on_before_optimizer_step(self, trainer, *_):
        self.draw(trainer, "update")

    def on_train_batch_end(self, trainer, _, __, ___, index):
        self.note(trainer, "batch_end", index)
        self.draw(trainer, "batch_end")
        if trainer.is_global_zero:
            print(RANK, file=self.file, flush=True)

    def on_save_checkpoint(self, trainer, _, checkpoint):
        checkpoint["callbacks"]["record"] = self.calls, self.figures

    def on_load_checkpoint(self, trainer, _, checkpoint):
        self.calls, self.figures = checkpoint["callbacks"]["record"]


class Service(loggers.Logger):
    """Only the first lead knows the id of its run."""

    name, save_dir, version = "service", ".", None

    @property
    def experiment(self):
        self.version = self.version or (str(os.getpid()) if trainer.is_global_zero else None)

    def log_metrics(self, *_, **__):
        pass

    log_hyperparams = log_metrics


class Parser:
    def save(self, _, path, **__):
        Path(path).touch()


saver = callbacks.ModelCheckpoint(filename="{epoch}", monitor="step", mode="min")
more = callbacks.ThroughputMonitor(len), cli.SaveConfigCallback(Parser(), None)
trainer = lightning.Trainer(
    strategy="ddp" if has("ddp") else Strategy(checkpoint_steps=4), accelerator="cpu", devices=3,
    max_epochs=6, accumulate_grad_batches=2, callbacks=[record := Record(), saver, *more],
    logger=Service(), enable_progress_bar=False, log_every_n_steps=2,
)  # fmt: skip
trainer.fit(
    module := Module(), DataLoader(rows := Rows(), 2, num_workers=1), DataLoader(Shard(), 2)
)
end = {"calls": record.calls, "figures": record.figures, "best": saver.best_model_path}
end["state"] = torch.cat([each.flatten() for each in module.state_dict().values()]).tolist()
Path(f"end-{RANK}.json").write_text(json.dumps(end))
