"""An unshuffled data set has a setting that the loop sets from step.number: off, on, and off again in mid-pass.

It is run for 11 steps, and again for 20. --control: the setting stays on.
"""

from trial import Run, conclude, need, script

script("""
    class Scaled(torch.utils.data.Dataset):
        x, flips = torch.arange(512.).sin().view(64, 8), False
        def __len__(self):
            return len(self.x)
        def __getitem__(self, at):
            return self.x[at].flip(0) if self.flips else self.x[at], at

    job = firstfault.torch.join("checkpoints")
    model, data = build(), Scaled()
    stream = job.stream(torch.utils.data.DataLoader(data, batch_size=16))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[stream], ignore=os.environ["IGNORE"].split())
    for step in job.steps(int(os.environ["TOTAL"])):
        data.flips = step.number >= 2 and (CONTROL or step.number < 10)
        with step:
            x, indices = next(stream)
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
        if step.committed:
            note(first=indices[0].item())
""")
NAME = "source:dataset.flips"
refused = Run("--local-hosts=1", TOTAL=11, IGNORE="")
need(f'ignore=["{NAME}"]' in refused.output, "the setting was not refused", refused)
first = Run("--local-hosts=1", TOTAL=11, IGNORE=NAME)
need(first.status == 0, "the first run failed", first)
run = Run("--local-hosts=1", TOTAL=20, IGNORE=NAME)
conclude(
    run.status,
    f"exit {run.status} {[e['first'] for e in run.notes('first')]} {run.said('are not those')}",
)
