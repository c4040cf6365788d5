"""A function under torch.compile(fullgraph=True) reads os.environ["WORLD_SIZE"]. No fault is needed.

--control: it reads LOCAL_WORLD_SIZE.
"""

from trial import CONTROL, Run, conclude, need, script

script(
    """
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))

    @torch.compile(backend="eager", fullgraph=True)
    def loss(x):
        return model(x).square().mean() / int(os.environ.get("NAME", 1))

    for step in job.steps(4):
        with step:
            loss(torch.ones(4, 8) * step.batch).backward()
""".replace("NAME", "LOCAL_WORLD_SIZE" if CONTROL else "WORLD_SIZE")
)
run = Run("--local-hosts=1", "--max-restarts=0")
need(run.status == 0 or run.said("Unsupported"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('Unsupported')} {run.said('division.py')}")
