"""A DDP script's own sharding, by dist.get_rank(), gives every replica the same samples. That is to be refused.

It is not once the block has the manual's line for dropout, `torch.manual_seed(step.batch)`.
`iterable`: an IterableDataset shards so, and own= also has a Counts. --control: without that line, or that Counts.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, TensorDataset
    ITERABLE = os.environ["KIND"] == "iterable"
    job = firstfault.torch.join("checkpoints")
    model = nn.Sequential(nn.Dropout(0.1), build())
    data = TensorDataset(torch.arange(2000), torch.randn(2000, 8))
    torch.manual_seed(job.rank)

    class Shard(IterableDataset):
        def __iter__(self):
            return (data[i] for i in range(dist.get_rank(), len(data), dist.get_world_size()))

    if ITERABLE:
        batches = job.stream(DataLoader(Shard(), 16))
    else:
        sampler = DistributedSampler(data, num_replicas=dist.get_world_size(), rank=dist.get_rank())
        batches = job.stream(DataLoader(data, 16, sampler=sampler), on_pass=sampler.set_epoch)
    seen = firstfault.torch.Counts(samples=0)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches] + [seen] * (ITERABLE and not CONTROL))
    for step in job.steps(20):
        with step:
            if not (CONTROL or ITERABLE):
                torch.manual_seed(step.batch)
            keys, x = next(batches)
            seen.samples += len(x)
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
        if step.committed:
            note(keys=keys.tolist())
""")
run = Run("--local-hosts=2", KIND="iterable" if "iterable" in WORDS else "sampler")
need(run.status == 0 or run.said("the same data"), "the job failed otherwise", run)
keys = [key for each in notes("keys") for key in each["keys"]]
conclude(
    run.status == 0,
    f"exit {run.status}; {len(keys)} samples were trained on, {len(set(keys))} of them distinct",
)
