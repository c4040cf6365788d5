"""One of two replicas is evicted, with no spare. In the next epoch, the other's host slips once: one
attempt gives a gradient a million times too large. It is not computed again, but applied and saved.

--control: the same steps in one loop, where it is computed again.
"""

from trial import FOLDER, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.001))
    for total in job.phases([40] if CONTROL else [20, 40]):
        for step in job.steps(total):
            with step:
                slips = step.number == 30 and once("slip")
                ((1e6 if slips else 1) * loss_of(model, step.batch)).backward()
                time.sleep(2 if step.number > 2 and not os.path.exists("evicted") else 0.02)
            if step.committed:
                note(step=step.number, members=step.members)
    note(largest=max(each.abs().max().item() for each in model.parameters()))
""")
run = Run("--local-hosts=2", wait=False)
need(run.wait(80, until=lambda: len(notes("step")) >= 6), "the job did not start", run)
evict = run.command("evict", "node1", "--reason=broken", "--yes")
need(evict.wait(30) == 0, f"evict failed: {evict.stdout.read()}", run)
(FOLDER / "evicted").touch()
run.wait(60)
need(
    notes("largest") and notes("step")[-1]["members"] == [0],
    "one replica did not finish alone",
    run,
)
largest = notes("largest")[0]["largest"]
conclude(
    largest > 5,
    f"exit {run.status}; the largest weight is {largest:.3g}; {run.lines('unverified')}",
)
