"""A script keeps an untracked moving average of its weights, and exports it. It made the average by
`p.clone()`, with no `detach()`. Those tensors have a `grad_fn`, so the seal takes them for activations
and exempts them for good. Nothing is refused or logged, and after a kill the export is wrong.

It passes if the script is refused, or if the export is the true average.
--reached: they are detached, and are an attribute of a trainer. A tracked schedule refers to that trainer.
--control: they are detached, and no tracked object refers to them.
"""

import json
import sys

from trial import FOLDER, Run, conclude, need, script

script(
    """
    FORM = "" if CONTROL else os.environ["FORM"]

    class Schedule:
        def __init__(self, trainer):
            self.trainer, self.count = trainer, 0

        def state_dict(self):
            return {"count": self.count}

        def load_state_dict(self, state):
            self.count = state["count"]

    class Trainer:
        def __init__(self, model):
            self.average = [p.clone() if FORM == "clone" else p.detach().clone() for p in model.parameters()]

    def listed(tensors):
        return nn.utils.parameters_to_vector(tensors).tolist()

    @torch.no_grad()
    def update():
        for kept, now in zip(trainer.average, model.parameters()):
            kept.lerp_(now, 0.01)

    job = firstfault.torch.join("checkpoints", checkpoint_steps=20)
    model = build()
    trainer = Trainer(model)
    note(step=-1, weights=listed(model.parameters()))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    job.track(model, optimizer, *([Schedule(trainer)] if FORM == "reached" else []))
    for step in job.steps(100):
        with step:
            loss_of(model, step.batch).backward()
            if step.number == 50 and once("kill"):
                kill()
        if step.committed:
            update()
            note(step=step.number, weights=listed(model.parameters()))
    job.write("average.json", lambda file: file.write(json.dumps(listed(trainer.average)).encode()))
    """
)
form = "reached" if "--reached" in sys.argv else "clone"
run = Run("--local-hosts=1", "--spares=1", limit_s=150, FORM=form)
if refused := run.lines("RefusalError:"):
    conclude(False, refused[0])
need(run.status == 0 and run.verdicts, "the job did not train through its kill", run)
by_step = {each["step"]: each["weights"] for each in run.notes("weights")}
wanted = by_step[-1]
for number in range(100):
    wanted = [was + 0.01 * (now - was) for was, now in zip(wanted, by_step[number], strict=False)]
gap = max(
    abs(a - b)
    for a, b in zip(wanted, json.loads((FOLDER / "average.json").read_text()), strict=False)
)
conclude(
    gap > 1e-4,
    f"the job exited 0, the log named it {len(run.lines('`trainer'))} times, and the export is "
    f"{gap:.3g} from the true average",
)
