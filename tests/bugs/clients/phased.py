"""A small task on two replicas, for the scripts of clients-q1 and later."""

import trial

TOP = '''
import copy, json, math, os, random, sys, time, torch, torch.nn.functional as F
from torch import nn
from torch.utils.data import *
import firstfault.torch
from firstfault.torch import Counts
RUN = int(os.environ["RUN"]) - 1
job = firstfault.torch.join("ck", checkpoint_steps=10)
torch.manual_seed(0)
X = torch.randn(400, 8); Y = X.sum(1, keepdim=True)
model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 1))
def loss(i): return F.mse_loss(model(X[i]), Y[i])
def note(**k):
    with open("notes", "a") as f: f.write(json.dumps(dict(k, r=job.replica, g=job.generation, run=RUN)) + "\\n")
def kill(*replicas):
    """kill -9 of these replicas' first processes. All of them: a full restart."""
    if not CONTROL and job.generation == 0 and RUN == 0 and job.replica in replicas:
        time.sleep(1.5); os.kill(os.getpid(), 9)
def pace(step):
    """Steps take long enough for a replacement to start."""
    if step.committed and len(step.members) < job.replicas: time.sleep(2)
'''
RUNS = []


def run(script, _number=0, hosts=2, flags=()):
    trial.script(f"WORDS = {trial.WORDS}{TOP}{script}")
    RUNS.append(done := trial.Run(f"--local-hosts={hosts}", "--spares=1", *flags, limit_s=240))
    trial.need(done.status is not None, "the job did not end", done)
    return done.status


def output():
    return "".join(each.output for each in RUNS)


def trained():
    """The notes of the steps that stand, by step and replica."""
    return [v for _, v in sorted({(x["n"], x["r"]): x for x in trial.notes("n")}.items())]
