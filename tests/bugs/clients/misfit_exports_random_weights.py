"""A model is trained under torch.compile's wrapper, and the script is run again with
`--export-only`, which neither compiles nor enters the loop. The checkpoint's keys do not fit.
The run must be refused, or export the trained weights. --control: both runs compile.
"""

import torch
from trial import FOLDER, Run, conclude, need, script

script("""
    export_only = os.environ["RUN"] == "2"
    job = firstfault.torch.join("checkpoints")
    model = raw = build()
    if CONTROL or not export_only:
        model = torch.compile(raw, backend="eager")
    job.track(model, torch.optim.SGD(model.parameters(), 0.05))
    if not export_only:
        for step in job.steps(40):
            with step:
                loss_of(model, step.batch).backward()
    export = {"model": raw.state_dict(), "step": job.step, "loss": loss_of(raw, 9999).item()}
    job.write("model.pt", lambda file: torch.save(export, file))
""")
first = Run("--local-hosts=2")
need(first.status == 0, "the first run failed", first)
good = torch.load(FOLDER / "model.pt")
run = Run("--local-hosts=2")
need(run.status == 0 or run.said("RefusalError"), "the second run failed", run)
now = torch.load(FOLDER / "model.pt")
conclude(
    now["loss"] != good["loss"],
    f"exit {run.status}; said 'resuming from': {bool(run.said('resuming from'))}; model.pt had step "
    f"{good['step']} and loss {good['loss']:.3f}, and now has step {now['step']} and loss {now['loss']:.3f}",
)
