"""DDP's `sampler.set_epoch(epoch)` stays at the top of each epoch, and the loader is a stream's.

Replica 1 is killed in the middle of epoch 0, and its replacement comes in a later epoch. The script
must be refused, or the pass must hold each sample once. --control: no kill.
"""

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    from torch.utils.data import DistributedSampler
    from torchdata.stateful_dataloader import StatefulDataLoader
    job = firstfault.torch.join("checkpoints")
    model, order = build(), DistributedSampler(range(96), job.replicas, job.replica)
    loader = StatefulDataLoader(range(96), 4, sampler=order)
    batches = job.stream(loader)
    job.track(model, torch.optim.SGD(model.parameters(), 0.001), own=[batches])
    for epoch in job.phases(range(4)):
        order.set_epoch(epoch)
        for step in job.steps((epoch + 1) * len(loader)):
            with step:
                samples = next(batches).tolist()
                sum(loss_of(model, each) for each in samples).backward()
                time.sleep(0.2)
                if job.replica == 1 and step.number == 6 and not CONTROL and once("kill"):
                    kill()
            if step.committed and job.replica in step.members:
                note(read=samples, replica=job.replica, new=job.generation)
""")
run = Run("--local-hosts=2", "--spares=1")
if run.status == 1 and run.said("RefusalError"):
    conclude(False, "refused: " + run.said("RefusalError"))
first = [[each for each in notes("read") if each["replica"] == r][:12] for r in (0, 1)]
need(run.status == 0 and len(first[1]) == 12, "the job did not finish its first pass", run)
need(CONTROL or first[1][-1]["new"], "nothing was replaced", run)
used = {sample for own in first for each in own for sample in each["read"]}
conclude(
    len(used) < 96,
    f"exit 0; the first pass lost {96 - len(used)} of 96 samples, and used as many twice",
)
