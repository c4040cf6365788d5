"""clients-t16. Totals by `job.step + 20`; each epoch exports {"step": job.step, "model": ...}. One full restart (not in the control). Word: `one` (one replica is killed)."""

import torch
from phased import run
from trial import FOLDER, conclude

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for epoch in job.phases(range(3)):
    for step in job.steps(job.step + 20):
        with step: loss(sampler[step.batch]).backward()
        pace(step)
        if step.committed and job.step == 23: kill(0) if WORDS else kill(0, 1)
    job.write("last.pt", lambda f: torch.save({"step": job.step, "model": model.state_dict()}, f))
""")
assert rc == 0
try:
    conclude(torch.load(FOLDER / "last.pt")["step"] != 60, "torch.load reads the export")
except __import__("pickle").UnpicklingError as e:
    conclude(
        True,
        "exit 0; torch.load refuses the export: "
        + next(l for l in str(e).splitlines() if "Unsupported" in l)[:120],
    )
