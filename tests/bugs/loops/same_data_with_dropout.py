"""No fault. The data is divided by `dist.get_rank()`, so every replica reads the same.

That is to be refused. The model has dropout, and ranks are seeded by RANK. --control: no dropout.
"""

from trial import Run, conclude, need, notes, script

script("""
    from torch.utils.data import DataLoader, DistributedSampler
    job = firstfault.torch.join("checkpoints")
    torch.manual_seed(42 + int(os.environ["RANK"]))
    model = nn.Sequential(nn.Linear(8, 16), nn.Dropout(0 if CONTROL else 0.1), nn.Linear(16, 1))
    order = DistributedSampler(range(480), dist.get_world_size(), dist.get_rank())
    batches = job.stream(DataLoader(range(480), 4, sampler=order), on_pass=order.set_epoch)
    job.track(model, torch.optim.SGD(model.parameters(), 0.001), own=[batches])
    for step in job.steps(60):  # one epoch under torchrun
        with step:
            samples = next(batches).tolist()
            sum(loss_of(model, each) for each in samples).backward()
        if step.committed and job.replica in step.members:
            note(read=samples)
""")
run = Run("--local-hosts=2")
if run.status == 1 and run.said("RefusalError"):
    conclude(False, "refused: " + run.said("RefusalError"))
need(run.status == 0, "the job did not finish", run)
read = [sample for each in notes("read") for sample in each["read"]]
told = "unverified" if run.said("unverified") else "no warning"
conclude(
    len(set(read)) < len(read),
    f"exit 0, {told}; {len(read)} samples counted, {len(set(read))} of them distinct",
)
