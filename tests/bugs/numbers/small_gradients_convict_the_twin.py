"""Of two replicas, node1 starts to compute gradients that are 100 times too small. The screen takes
those as usual, flags the sound node0, applies node1's wrong results in place of node0's, and names it.

--control: node1's gradients are 100 times too large instead.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
    job.track(model, optimizer)
    for step in job.steps(60):
        with step:
            is_broken = job.host == "node1" and step.number >= 10
            error = (100 if CONTROL else 0.01) if is_broken else 1
            (error * loss_of(model, step.batch)).backward()
            time.sleep(0.25)
        if step.committed:
            note(step=step.number, host=job.host, members=step.members)
""")
run = Run("--local-hosts=2", "--spares=2")
need(any(each["step"] > 12 for each in notes("step")), "the job did not train", run)
named = [
    line for line in run.verdicts if "gradients" in line and "node0" in line and "node1" not in line
]
dropped = run.lines("rank 0's gradient")
last = sorted({each["host"] for each in notes("step") if each["step"] == 59})
conclude(
    named or dropped,
    f"exit {run.status}; {len(dropped)} sound gradients were replaced; the last step ran on {last}; "
    f"{named or run.verdicts[:1]}",
)
