"""A script keeps an untracked moving average of its weights for each of a list of rates, and exports
it. It fills them in a `for` loop before training, whose variable is left bound to the last one. The
seal files that object under the loop's variable, and exempts the variable, which is always set again
before it is read. So nothing is refused or logged, and after a kill the export is wrong.

It passes if the script is refused, or if the export is the true average.
--control: the loop's variable is deleted before training.
"""

import json

from trial import FOLDER, Run, conclude, need, script

script(
    """
    class Average:
        def __init__(self, rate):
            self.rate, self.weights = rate, None

        def update(self, model):
            now = nn.utils.parameters_to_vector(model.parameters()).detach()
            self.weights = now if self.weights is None else self.weights.lerp(now, 1 - self.rate)

    job = firstfault.torch.join("checkpoints", checkpoint_steps=20)
    model = build()
    averages = [Average(rate) for rate in [0.99]]
    for average in averages:
        average.update(model)
    if CONTROL:
        del average
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.02))
    if job.step == 0:
        note(step=-1, weights=averages[0].weights.tolist())
    for step in job.steps(100):
        with step:
            loss_of(model, step.batch).backward()
            if step.number == 50 and once("kill"):
                kill()
        if step.committed:
            for average in averages:
                average.update(model)
            note(step=step.number, weights=nn.utils.parameters_to_vector(model.parameters()).tolist())
    job.write("average.json", lambda file: file.write(json.dumps(averages[0].weights.tolist()).encode()))
    """
)
run = Run("--local-hosts=1", "--spares=1", limit_s=150)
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
told = run.lines("`average")
conclude(
    gap > 1e-4,
    f"the job exited 0, the log named it {len(told)} times, and the export is {gap:.3g} from the true average",
)
