"""Runs a few lines of a script as a whole elastic job, and gives back what they noted."""

import json
from pathlib import Path
from textwrap import dedent

import pytest

from tests.run.conftest import run, script  # noqa: F401

TOP = """
import json, math, os, signal, sys, time, torch, firstfault.torch
sys.path.append(HERE)
from waits import await_checkpoint, await_file, await_own_end, await_return, view, wait_for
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
""".replace("HERE", repr(str(Path(__file__).parent)))


def read_notes(folder):
    """A rank may be in the middle of the last line."""
    return [json.loads(line) for line in (folder / "notes").read_text().split("\n")[:-1]]


@pytest.fixture
def job(run, tmp_path):  # noqa: F811
    def start(text, *arguments, hosts=2, flags=()):
        path = script(tmp_path, TOP + dedent(text))
        (tmp_path / "notes").write_text("")
        done = run("--elastic", f"--local-hosts={hosts}", "--spares=1", *flags, path, *arguments)
        done.status = done.wait()
        done.notes = read_notes(tmp_path)
        return done

    return start
