"""No fault. Two ranks of a replica must read the same batch, as under tensor or pipeline parallelism.

They seed `random` alike for their data, and PyTorch by rank for their weights and dropout.
--control: PyTorch is seeded by replica too.
"""

from trial import Run, conclude, need, notes, script

script("""
    import random
    job = firstfault.torch.join("checkpoints")
    model = build()

    class Shuffled:
        def __iter__(self):
            return iter(random.sample(range(job.replica, 400, 2), 200))

    def is_alike(sample):
        dist.all_gather_object(both := [None, None], sample)
        return both[0] == both[1]

    random.seed(job.replica)
    torch.manual_seed(job.replica if CONTROL else job.rank)
    assert is_alike(list(Shuffled()))  # with no stream
    batches = job.stream(Shuffled())
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(20):
        with step:
            alike = is_alike(sample := next(batches))
            loss_of(model, sample).backward()
        if step.committed and dist.get_rank() == 0:
            note(alike=alike)
""")
run = Run("--local-hosts=2", "--nproc-per-node=2", "--tp=2")
if run.status == 1 and run.said("RefusalError"):
    conclude(False, "refused: " + run.said("RefusalError"))
need(run.status == 0 and notes("alike"), "the job did not finish", run)
apart = sum(not each["alike"] for each in notes("alike"))
conclude(
    apart,
    f"exit 0; a replica's two ranks read different batches in {apart} of {len(notes('alike'))} reads",
)
