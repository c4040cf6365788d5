"""training-f13, T8. A loader in a stream and a plain one, which scores the training split, have one
`SubsetRandomSampler`. The second's pass replaces the record of the first's order. So after a later pause, the pass
repeats some samples and leaves out others, with exit 0.

--control: no pause.
"""

from trial import Run, conclude, need, notes, script

script("""
    from torchdata.stateful_dataloader import StatefulDataLoader
    job, model, used = firstfault.torch.join("checkpoints"), build(), 0
    split = torch.utils.data.SubsetRandomSampler(range(40))
    loader = StatefulDataLoader(range(50), 2, sampler=split)
    for_scores = torch.utils.data.DataLoader(range(50), 20, sampler=split)
    batches = job.stream(loader)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(10_000):
        with step:
            items = next(batches).tolist()
            loss_of(model, step.batch).backward()
            time.sleep(0.05)
            if job.replica == 1 and used == 10 and not CONTROL and once("pause"):
                freeze(4)
        if step.committed and job.replica in step.members:  # a witness reads its twin's items
            used += 1
            if job.step == 5:
                print(sum(len(each) for each in for_scores))
            if job.replica == 1:
                note(items=items)
                job.share(used=used)
            if step.shared.get("used", 0) >= 20:
                break
""")
run = Run("--local-hosts=2")
items = [item for each in notes("items") for item in each["items"]][:40]
need(run.status == 0 and len(items) == 40, "the job did not finish", run)
missed = sorted(set(range(40)) - set(items))
conclude(missed, f"exit 0; the first pass left out {missed}")
