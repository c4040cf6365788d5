"""No fault. Mixup as in its paper: two loaders shuffle one data set, and their batches are mixed.

Two plain loaders shuffle independently. --control: each has a generator of its own.
"""

from trial import Run, conclude, need, notes, script

script("""
    from torch.utils.data import DataLoader
    job = firstfault.torch.join("checkpoints")
    model, own = build(), range(job.replica, 400, job.replicas)

    def loader(seed):
        seeded = torch.Generator().manual_seed(seed) if CONTROL else None
        return DataLoader(own, batch_size=8, shuffle=True, generator=seeded)

    assert not any(a.equal(b) for a, b in zip(loader(1), loader(2)))  # with no stream
    first, second = job.stream(loader(1)), job.stream(loader(2))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[first, second])
    for step in job.steps(60):
        with step:
            a, b = next(first), next(second)
            (0.7 * loss_of(model, int(a[0])) + 0.3 * loss_of(model, int(b[0]))).backward()
        if step.committed and job.replica in step.members:
            note(same=a.equal(b))
""")
run = Run("--local-hosts=2")
need(run.status == 0 and len(notes("same")) > 60, "the job did not finish", run)
same = sum(each["same"] for each in notes("same"))
conclude(
    same,
    f"exit 0; the two streams gave the very same batch in {same} of {len(notes('same'))} reads",
)
