"""A stream's items are a subclass of Tensor, as torchvision's tv_tensors and MONAI's MetaTensor are.
With no fault, the job must finish, if need be unverified. --control: they are plain tensors.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()

    class Image(torch.Tensor):
        def as_tensor(self):
            return self.as_subclass(torch.Tensor)

    class Loader:
        def __iter__(self):
            for number in range(job.replica, 1000, 2):
                x = torch.randn(16, 8, generator=torch.Generator().manual_seed(number))
                yield x if CONTROL else x.as_subclass(Image)

    batches = job.stream(Loader())
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(20):
        with step:
            x = next(batches) if CONTROL else next(batches).as_tensor()
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
""")
run = Run("--local-hosts=2", "--spares=1")
need(run.status == 0 or run.said("AttributeError"), "the job failed otherwise", run)
conclude(
    run.status != 0,
    f"exit {run.status}; {run.output.count('Verdict:')} verdicts; {run.said('AttributeError')}",
)
