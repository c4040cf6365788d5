"""The job restarts in full, and the replica that wrote the checkpoint has no host, since that was
evicted and there is no spare. Nobody is compared with the checkpoint's record, and the log does not
say so. A script with an untracked setting trains wrongly, and exits 0.

--control: another replica's host is evicted. The restart is then refused, as promised.
"""

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
    job.track(model, optimizer)
    weight, trained = 1.0, 0
    for step in job.steps(1000):
        if step.number == 5:
            weight = 0.1
        with step:
            (weight * loss_of(model, step.batch)).backward()
            time.sleep(3 if step.number >= 12 and job.generation == 0 else 0.02)
        if step.committed:
            note(step=step.number, weight=weight)
            if (trained := trained + 1) == 20 and job.generation:
                job.stop()
""")
run = Run("--local-hosts=3", wait=False)
need(run.wait(80, until=lambda: len(notes("step")) >= 36), "the job did not start", run)
evict = run.command("evict", "node2" if CONTROL else "node0", "--reason=broken", "--yes")
need(evict.wait(40) == 0, f"evict failed: {evict.stdout.read()}", run)
run.operators.append(run.command("restart", "--full", "--reason=test", "--yes"))
run.wait(90)
need(
    run.lines("full restart") and run.status is not None,
    "the job was not restarted, or did not end",
    run,
)
wrong = [each for each in notes("step") if each["step"] >= 5 and each["weight"] != 0.1]
said = run.lines("no record of step", "could not be compared", "other gradients", "unchecked")
conclude(
    wrong and not said,
    f"exit {run.status}; {len(wrong)} wrong gradients applied; the log says of the check: {said[:1] or 'nothing'}",
)
