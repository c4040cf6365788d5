"""A semi-supervised source pairs each labelled batch with the next of a long unlabelled loader, which runs on from pass to pass.

After a full restart in a later pass, the unlabelled data starts again, unnoticed. --control: no restart.
"""

from trial import Run, conclude, need, notes, script

script("""
    from torch.utils.data import DataLoader, TensorDataset

    class Pairs:
        def __init__(self, labelled, unlabelled):
            self.labelled, self.unlabelled = labelled, iter(unlabelled)

        def __iter__(self):
            return zip(self.labelled, self.unlabelled)

    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    torch.manual_seed(job.replica)
    labelled = DataLoader(TensorDataset(torch.randn(16, 8), torch.randint(9, (16, 1))), 4)
    batches = job.stream(Pairs(labelled, DataLoader(torch.randn(1000, 8), 4)))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(60):
        with step:
            (x, y), u = next(batches)
            ((model(x) - y).square().mean() + model(u).var()).backward()
            restart_once(job, step, 33)
        if step.committed:
            note(keys=u[:, 0].tolist(), at=[step.number, job.replica])
""")
run = Run("--local-hosts=2")
need(run.status == 0 or run.said("not those that the job"), "the job failed otherwise", run)
keys = [key for each in {tuple(n["at"]): n["keys"] for n in notes("keys")}.values() for key in each]
conclude(
    len(keys) != len(set(keys)),
    f"exit {run.status}; {len(keys)} unlabelled samples, {len(set(keys))} distinct",
)
