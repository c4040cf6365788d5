"""With a global batch, all ranks of a replica draw the same noise and dropout for their own parts.

A replica is two ranks under FSDP2. Each seeds itself by its rank and takes its part of the batch,
as the manual says, and draws a time step for each sample, as diffusion does. There is no fault. The
control is the same loop with no `global_batches`.
"""

from trial import Run, conclude, need, script

script("""
    from torch.distributed.fsdp import fully_shard
    job = firstfault.torch.join("saved")
    model = fully_shard(build())
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    X = torch.randn(512, 8)
    sampler = job.sampler(len(X), batch_size=8)
    job.track(model, optimizer)
    torch.manual_seed(1000 + job.rank)

    def train_on(batch):
        x = X[sampler[batch][dist.get_rank() :: dist.get_world_size()]]
        times, noise = torch.rand(len(x), 1), torch.randn_like(x)
        (model(x + times * noise) - noise[:, :1]).square().mean().backward()
        drawn[batch] = times.flatten().tolist()

    for step in job.steps(8, manual=True, global_batches=None if CONTROL else 2):
        drawn = {}
        with step:
            for batch in [step.batch] if CONTROL else step.work:
                train_on(batch)
            if CONTROL:
                step.reduce()
            optimizer.step()
            optimizer.zero_grad()
        if step.committed:
            note(times=[each for times in drawn.values() for each in times])
""")
run = Run("--local-hosts=2", "--nproc-per-node=2", "--tp=2")
need(run.status == 0, "the job failed", run)
times = [each for note in run.notes("times") for each in note["times"]]
conclude(len(set(times)) < len(times), f"{len(times)} samples got {len(set(times))} time steps")
