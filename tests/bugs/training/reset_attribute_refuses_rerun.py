"""training-c11, T1 and C2. The loop drops the recurrent state of its model at the start of each sequence, by
`if step.number % 10 == 0: model.hidden = None`. The checkpoint at the end of a sequence cannot be resumed.

--control: one run does all the steps.
"""

from trial import CONTROL, Run, conclude, need, script

script("""
    class Recurrent(nn.Module):
        def __init__(self):
            super().__init__()
            self.cell, self.hidden = nn.RNNCell(8, 1), None
        def forward(self, x):
            out = self.cell(x, self.hidden)
            self.hidden = out.detach()
            return out

    job = firstfault.torch.join("checkpoints")
    model = Recurrent()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), ignore=os.environ["IGNORE"].split())
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            if step.number % 10 == 0:
                model.hidden = None
            loss_of(model, step.batch).backward()
""")
if not CONTROL:
    run = Run("--local-hosts=1", TOTAL=20, IGNORE="")
    need('ignore=["model.hidden"]' in run.output, "the untracked state was not refused", run)
    run = Run("--local-hosts=1", TOTAL=20, IGNORE="model.hidden")
    need(run.status == 0, "the first run failed", run)
run = Run("--local-hosts=1", TOTAL=40, IGNORE="model.hidden")
need(run.status is not None, "the run did not end", run)
said = [line for line in run.output.splitlines() if "has failed" in line][-1:]
conclude(run.status != 0, f"exit {run.status} {said}")
