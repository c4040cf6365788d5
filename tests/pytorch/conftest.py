"""Runs a few lines of a script as a whole elastic job, and gives back what they noted."""

import json
from textwrap import dedent

import pytest

from tests.run.conftest import run, script  # noqa: F401

TOP = """
import json, math, os, signal, sys, time, torch, firstfault.torch
os.chdir(os.path.dirname(__file__))
job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
model = torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)

def note(**facts):
    with open("notes", "a") as file:
        file.write(json.dumps({"replica": job.replica, "step": job.step, **facts}) + "\\n")

def die_once():
    if not os.path.exists(f"died-{job.replica}"):
        open(f"died-{job.replica}", "w").close()
        os.kill(os.getpid(), signal.SIGKILL)

def until_whole(step, after):
    # It ends the job a few steps after a replacement has joined.
    is_whole = step.committed and len(step.members) == job.replicas and step.number > after
    counts.whole += is_whole
    time.sleep(0 if is_whole else 0.1)
    return counts.whole >= 6

counts = firstfault.torch.Counts(whole=0)

def train(step, **facts):
    model(torch.ones(2)).sum().backward()
    step.reduce()
    note(**facts, members=len(step.members)) if job.leads or facts.get("always") else None
    time.sleep(0.3 * (len(step.members) < job.replicas))
"""


@pytest.fixture
def job(run, tmp_path):  # noqa: F811
    def start(text, *arguments, hosts=2, flags=()):
        path = script(tmp_path, TOP + dedent(text))
        (tmp_path / "notes").write_text("")
        done = run("--elastic", f"--local-hosts={hosts}", "--spares=1", *flags, path, *arguments)
        done.status = done.wait()
        done.notes = [json.loads(line) for line in (tmp_path / "notes").read_text().splitlines()]
        return done

    return start
