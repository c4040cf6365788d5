"""A head has an optimizer of its own, and `track` is given neither. No fault is needed.

An automatic loop never trains the head. `manual`: each replica trains another. --control: the head is tracked, and the optimizer is refused.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    MANUAL = os.environ["MANUAL"] == "1"
    job = firstfault.torch.join("checkpoints")
    model = build()
    body, head, first = model[:2], model[2], model[2].bias.item()
    optimizers = [torch.optim.Adam(each.parameters(), 0.01) for each in (body, head)]
    job.track(model if CONTROL else body, optimizers[0])
    for step in job.steps(20, manual=MANUAL):
        with step:
            loss_of(model, step.batch).backward()
            for each in optimizers * MANUAL:
                step.reduce()
                each.step()
                each.zero_grad()
    note(moved=head.bias.item() - first)
""")
run = Run("--local-hosts=2", MANUAL=int("manual" in WORDS))
need(run.status == 0 or run.said("not tracked"), "the job failed otherwise", run)
moved = [each["moved"] for each in notes("moved")]
conclude(
    run.status == 0,
    f"exit {run.status}; each replica's head moved by {moved} {run.said('unverified')}",
)
