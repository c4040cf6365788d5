"""Each replica has a data set of its own, with a default DistributedSampler for its ranks.

`slots`: a sample is a dataclass with slots. `index`: a sample is a row's number, and collate_fn reads
the replica's rows. No fault. --control: a sample is a plain dataclass.
"""

from trial import WORDS, Run, conclude, need, script

script("""
    from dataclasses import dataclass
    from torch.utils.data import DataLoader, DistributedSampler
    job = firstfault.torch.join("checkpoints")
    model = build()
    rows = torch.randn(256, 8, generator=torch.Generator().manual_seed(1))[job.replica :: job.replicas]

    @dataclass(slots=not CONTROL)
    class Sample:
        x: torch.Tensor

    data, collate = [Sample(x) for x in rows], lambda samples: torch.stack([s.x for s in samples])
    if os.environ["HOW"] == "index" and not CONTROL:
        data, collate = range(len(rows)), lambda numbers: rows[numbers]
    sampler = DistributedSampler(data)
    batches = job.stream(DataLoader(data, 8, sampler=sampler, collate_fn=collate), on_pass=sampler.set_epoch)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(20):
        with step:
            x = next(batches)
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
""")
run = Run("--local-hosts=2", HOW=WORDS[0])
need(run.status == 0 or run.said("RefusalError"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('RefusalError')}")
