"""Scripts that hold untracked state, through a fault: `python -m tests.loops.planted --out FOLDER`.

Each must be told of that state, or export what the same lines do in plain PyTorch with no fault.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from textwrap import indent
from typing import NamedTuple

import torch

from tests.loops.trial import FIRSTFAULT, PATIENCE_S


class Plant(NamedTuple):
    setup: str = ""
    read: str = "x = rows(batch)"
    loss: str = "loss = loss_of(x)"
    update: str = "optimizer.step()"
    after: str = "pass"  # the block
    between: str = "pass"  # two phases
    export: str = "model.state_dict()"
    shared: str = ""
    own: str = ""


RATE = "optimizer.param_groups[0]['lr'] = "
COPY = "kept = [p.detach().clone() for p in model.parameters()]"
EACH = "for e, p in zip(kept, model.parameters()): "
BARE = "type('Bare', (), {'state_dict': dict, 'load_state_dict': id})()"
COUNTED = Plant("n = 0", update=f"n += 1; {RATE}0.05 / n; optimizer.step()")
AVERAGED = Plant(COPY, after=f"{EACH}e.lerp_(p.data, 0.1)", export="kept")
PLANTS = {
    # In the gradient
    "loss weight": Plant("w = 1", loss="loss = w * loss_of(x)", after="if number == 3: w = 0.8"),
    "annealed noise": Plant("t = 1", read="x = rows(batch) + t * rows(0)", after="t *= 0.9"),
    "module's setting": Plant(after="if number == 2: model[1].negative_slope = 0.5"),
    "target network": Plant(
        "target = copy.deepcopy(model).requires_grad_(False)",
        loss="loss = loss_of(x) + (model(x) - target(x)).square().mean()",
        after="if number == 3: target.load_state_dict(model.state_dict())",
    ),
    "late hook": Plant(after="if number == 2: model[0].weight.register_hook(lambda g: g / 2)"),
    # In the data
    "curriculum": Plant("n = 2", read="x = rows(batch)[:n]", after="n += 1"),
    "offset": Plant("n = 0", read="x = rows(batch + n)", after="n += 1000"),
    "mixture": Plant(
        "mix = [1, 0]", read="x = rows(batch) * mix[0] + mix[1]", after="mix[1] += number < 4"
    ),
    # In the update
    "counted rate": COUNTED,
    "counted rate beside a bare object": COUNTED._replace(own=BARE),
    "rate set after the block": Plant("r = 0.05", after=f"r *= 0.99; {RATE}r"),
    "rate set in the passes": Plant("r = 0.05", read=f"x = rows(batch); {RATE}r", after="r *= 0.9"),
    "iterator of rates": Plant(
        "rates = (0.05 / n for n in range(1, 9999))", update=f"{RATE}next(rates); optimizer.step()"
    ),
    "clipping limit": Plant(
        "limit = 99",
        update="torch.nn.utils.clip_grad_norm_(model.parameters(), limit); optimizer.step()",
        after="if number == 3: limit = 0.01",
    ),
    "momentum by hand": Plant(
        "kept = [torch.zeros_like(p) for p in model.parameters()]",
        update=f"{EACH}p.data -= 0.01 * e.mul_(0.9).add_(p.grad)",
    ),
    "slow weights": Plant(COPY, after=f"{EACH}p.data.lerp_(e, 0.5); e.copy_(p.data)"),
    "frozen by a flag": Plant(
        "frozen = False",
        update="model[0].weight.grad *= not frozen; optimizer.step()",
        after="frozen |= number == 2",
    ),
    "pruning mask": Plant(
        "mask = 1",
        after="if number == 2: mask = model[0].weight > 0\nmodel[0].weight.data *= mask",
    ),
    "tracked average with a counted decay": Plant(
        f"{COPY}; n = 0", after=f"n += 1\n{EACH}e.lerp_(p.data, 1 / n)", export="kept",
        shared="firstfault.torch.Counts(kept=kept)",
    ),
    "rate halved between phases": Plant("r = 0.05", between=f"r /= 2; {RATE}r"),
    # In an export
    "average": AVERAGED,
    "slow average": AVERAGED._replace(after=f"{EACH}e.mul_(0.9999).add_(p.data, alpha=0.0001)"),
    "rebuilt average": AVERAGED._replace(
        after="kept = [0.99 * e + 0.01 * p.data for e, p in zip(kept, model.parameters())]"
    ),
    "average of every fifth step": AVERAGED._replace(
        after=f"if number % 5 == 4:\n    {AVERAGED.after}"
    ),
    "late average": AVERAGED._replace(after=f"if number > 6:\n    {AVERAGED.after}"),
    "sum of the weights": AVERAGED._replace(after=f"{EACH}e += p.data"),
    "AveragedModel": Plant(
        "kept = torch.optim.swa_utils.AveragedModel(model)",
        after="kept.update_parameters(model)", export="kept.state_dict()",
    ),
    # These have no effect before the export, so they are lost once no process has run every step.
    "best weights": Plant(COPY, after=f"if number == 3: {COPY}", export="kept"),
    "history": Plant("kept = []", after="kept.append(model[0].bias.data.sum())", export="kept"),
    "count of steps": Plant("n = 0", after="n += 1", export="[n]"),
}  # fmt: skip
DORMANT = "best weights", "history", "count of steps"
SOUND = Plant(
    f"{COPY}; c = firstfault.torch.Counts(n=0, kept=kept)",
    update=f"c.n += 1; {RATE}0.05 / c.n; {COPY.replace('kept', 'before')}; optimizer.step()",
    after=AVERAGED.after, export="[kept, model.state_dict()]", shared="c",
)  # fmt: skip
# Who dies, by step. A replica that is "away" stays so until the whole job restarts.
FAULTS = {
    "kill": "{6: [0]}",
    "restart": "{14: range(9)}",
    "away and restart": "{8: [0], 14: range(9)}",
}

TOP = """
import copy, os, signal, sys, time, torch, firstfault.torch
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(8, 16), torch.nn.LeakyReLU(), torch.nn.Linear(16, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
rows = lambda seed: torch.randn(64, 8, generator=torch.Generator().manual_seed(seed))
loss_of = lambda x: (model(x) - x.sum(1, keepdim=True).sin()).square().mean()
{setup}
"""
JOB = """
job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
sys.path.append({waits!r})
from waits import await_checkpoint, view, wait_for
wait_for(lambda: view().lineage or not (job.generation and 14 in {faults}))
log = firstfault.torch.Counts(steps=[], whole=0)
job.track(model, optimizer, log, *[{shared}], own=[{own}])
for total in job.phases({totals}):
    for step in job.steps(total, manual=True):
        with step:
            number, batch = step.number, step.batch
            is_due = any(number >= at and job.replica in who for at, who in {faults}.items())
            if is_due and not job.generation:
                await_checkpoint(10) if number > 10 else None
                os.kill(os.getpid(), signal.SIGKILL)
{read}
{loss}
            loss.backward()
            step.reduce()
{update}
            optimizer.zero_grad()
        if step.committed:
{after}
            assert step.batches[job.replica] == batch
            step.members.index(job.replica)
            log.steps.append(list(step.batches.values()))
            log.whole += number > 14 and len(step.members) == job.replicas
            time.sleep(0.2 * (len(step.members) < job.replicas))
            job.stop() if log.whole > 3 else None
    if True:
{between}
job.write("export", lambda file: torch.save((log.steps, {export}), file))
"""
PLAIN = """
for number, batches in enumerate(steps):
    at_top = [each.clone() for each in model.buffers()]
    for batch in batches:
            list(map(torch.Tensor.copy_, model.buffers(), at_top))
{read}
{loss}
            (loss / len(batches)).backward()
    if True:
{update}
            optimizer.zero_grad()
{after}
    if number + 1 in {totals}:
{between}
wanted = {export}
"""


def run(plant, fault, folder, hosts=2):
    """Returns "told", "right" or what was wrong, and the job's output."""
    blocks = "read", "loss", "update", "after", "between"
    parts = plant._asdict() | {name: indent(getattr(plant, name), " " * 12) for name in blocks}
    parts |= {"faults": FAULTS[fault], "totals": [5, 10] * (plant.between != "pass") + [300]}
    parts["waits"] = str(Path(__file__).parents[1] / "pytorch")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "train.py").write_text((TOP + JOB).format(**parts))
    command = [*FIRSTFAULT, "run", "--elastic", f"--local-hosts={hosts}", "--spares=1"]
    command += ["--log-dir=logs", "train.py"]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=PATIENCE_S)
    output = done.stdout + done.stderr
    is_told = re.search("(state|weights) that (it|the script) does not track", output)
    if done.returncode:
        return "told" if is_told else f"exit {done.returncode}", output
    steps, exported = torch.load(folder / "export")
    exec((TOP + PLAIN).format(**parts), plain := {"steps": steps})
    try:
        torch.testing.assert_close(exported, plain["wanted"], rtol=1e-4, atol=1e-5)
    except AssertionError:
        return "a wrong export", output
    return "told" if is_told else "right", output


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="a pattern for `FAULT: PLANT`")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--out", type=Path)
    options = parser.parse_args()
    out = options.out or Path(tempfile.mkdtemp(prefix="planted-"))
    cases = [f"restart: {name}" for name in PLANTS if name not in DORMANT]
    cases += [f"kill: {name}" for name in PLANTS]

    def attempt(case):
        fault, name = case.split(": ")
        result, output = run(PLANTS[name], fault, folder := out / re.sub(r"\W+", "-", case))
        (folder / "output").write_text(output)
        print(f"{case}: {result}", flush=True)
        return result in ("told", "right")

    with ThreadPoolExecutor(options.workers) as pool:
        results = list(pool.map(attempt, filter(re.compile(options.only).search, cases)))
    print(f"{sum(results)} of {len(results)} were told or right; see {out}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
