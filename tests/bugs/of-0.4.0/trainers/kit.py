"""What each training script begins with: flags, notes, and faults that are sent as real signals."""

import json
import os
import signal
import subprocess
import time
import warnings

import torch
from torch import nn
from torch.utils.data import DataLoader, Dataset, TensorDataset  # noqa: F401  # for the scripts

warnings.simplefilter("ignore")
torch.set_default_dtype(torch.float64)
torch.manual_seed(0)
RANK = int(os.environ["RANK"])
X = torch.randn(96, 6)
Y = (X.sum(1) + torch.randn(96) > 0).long()


def has(flag):
    return flag in os.environ["FLAGS"].split()


def note(**fields):
    with open("notes", "a") as file:
        file.write(json.dumps({"rank": RANK, **fields}, default=float) + "\n")


def once(name):
    try:
        os.close(os.open(f"once-{name}", os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True


def cue(step, where=""):
    """Acts on each flag such as kill:RANK:STEP, freeze:RANK:STEP, restart:RANK:STEP or power:RANK:STEP."""
    for what in "kill", "freeze", "restart", "power":
        if has(flag := f"{what}:{RANK}:{where}{step}") and once(flag):
            if what == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            elif what == "freeze":
                subprocess.Popen(["sh", "-c", f"sleep 8; kill -CONT {os.getpid()}"])
                os.kill(os.getpid(), signal.SIGSTOP)
            else:  # an operator's `restart --full`, or the loss of every process
                open(f"ask-{what}", "w").close()
                time.sleep(60 if what == "power" else 1)


def pace():
    """Slows the steps from a kill until its replacement has come."""
    killed = [each.split(":")[1] for each in os.listdir() if each.startswith("once-kill:")]
    if str(RANK) in killed:
        once(f"back-{RANK}")
    if any(not os.path.exists(f"once-back-{each}") for each in killed):
        time.sleep(1)
    elif killed:
        time.sleep(0.05)


def weights(module):
    return torch.cat([each.detach().flatten() for each in module.parameters()]).tolist()


def network():
    torch.manual_seed(1)
    return nn.Sequential(nn.Linear(6, 8), nn.Tanh(), nn.Linear(8, 2))


def lightning_trainer(checkpoint_steps=100, **options):
    import lightning

    from firstfault.integrations.lightning import Strategy

    lightning.seed_everything(3, verbose=False)
    strategy = "ddp" if has("ddp") else Strategy(checkpoint_steps=checkpoint_steps)
    quiet = {"enable_progress_bar": False, "enable_model_summary": False}
    ranks = int(os.environ["WORLD_SIZE"])
    return lightning.Trainer(strategy=strategy, accelerator="cpu", devices=ranks, **quiet | options)


class Classifier(nn.Module):
    """For Hugging Face's Trainer."""

    def __init__(self):
        super().__init__()
        self.layers = network()

    def forward(self, x, labels=None):
        scores = self.layers(x)
        return {"loss": nn.functional.cross_entropy(scores, labels), "logits": scores}


ROWS = [{"x": x, "labels": int(y)} for x, y in zip(X, Y, strict=True)]
