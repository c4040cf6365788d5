"""A rerun reads a loader with no state_dict from the start of its pass, as the manual says it must.

Replica 0's shard is two batches shorter, so it has just begun a pass while replica 1 is near the end
of one. With a cold cache a batch takes 1 s. No host may be named. --control: the cache is warm.
"""

from trial import CONTROL, Run, conclude, need, script

script("""
    from torch.utils.data import DataLoader, Dataset
    job = firstfault.torch.join("checkpoints")

    class Shard(Dataset):
        def __len__(self):
            return 70 + 2 * job.replica
        def __getitem__(self, index):
            until = time.monotonic() + float(os.environ["DECODE_S"])
            while time.monotonic() < until:
                pass
            return 100 * job.replica + index

    model, batches = build(), job.stream(DataLoader(Shard(), shuffle=True))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            loss_of(model, int(next(batches))).backward()
""")
first = Run("--local-hosts=2", TOTAL=71, DECODE_S=0, limit_s=60)
need(first.status == 0, "the first run failed", first)
run = Run("--local-hosts=2", "--spares=1", TOTAL=75, DECODE_S=0 if CONTROL else 1, wait=False)
run.wait(120, until=lambda: run.said("Plan:"))
run.end()
need(run.said("Verdict") or run.status == 0, "the rerun did not finish", run)
conclude(
    run.said("Verdict: attributed"), f"{run.said('Verdict') or 'no verdict'} {run.said('Plan:')}"
)
