"""clients-e16, T8 and T9. torchdata's `StatefulDistributedSampler` is in `own=`, under a plain `DataLoader`.
It takes up a loaded place only at its next item, and until then its `state_dict` says 0. A replacement notes
that as the top of its attempt, and is put back there. So after one kill it reads its shard from the start,
with exit 0.

--control: nothing is killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "training"))
from trial import Run, conclude, need, notes, script

script("""
    from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler
    job = firstfault.torch.join("checkpoints")
    sampler = StatefulDistributedSampler(range(20_000), job.replicas, job.replica, shuffle=False)
    loader = torch.utils.data.DataLoader(range(20_000), batch_size=2, sampler=sampler)
    model, used = build(), 0
    job.track(model, torch.optim.SGD(model.parameters(), 0.03), own=[sampler])
    batches = iter(loader)
    for step in job.steps(10_000):
        with step:
            batch = next(batches)[0].item() // 4
            loss_of(model, batch).backward()
            time.sleep(0.05)
            if job.replica == 1 and batch == 20 and not CONTROL and once("kill"):
                kill()
        if not step.committed:
            continue
        if job.replica == 1:
            note(batch=batch)
            job.share(used=(used := used + 1))
        if step.shared.get("used", 0) > 25:
            break
""")
run = Run("--local-hosts=2", "--spares=1")
if "RefusalError" in run.output:
    conclude(False, "it is refused")
batches = [each["batch"] for each in notes("batch")]
need(run.status == 0 and len(batches) > 25, "the job did not finish", run)
conclude(batches != list(range(len(batches))), f"exit 0; replica 1's batches went {batches[17:24]}")
