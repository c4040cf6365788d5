"""The line after an automatic loop logs the last gradient's norm. No fault is needed.

probe: the lines after each block compare its gradient with one from torch.autograd.grad.
--control: the norm is taken after each block.
"""

from trial import WORDS, Run, conclude, script

script("""
    job = firstfault.torch.join("checkpoints")
    model, is_probe = build(), os.environ["KIND"] == "probe"
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    weight = model[0].weight
    for step in job.steps(6):
        with step:
            loss_of(model, step.batch).backward()
        if step.committed:
            if is_probe and not CONTROL:
                (held_out,) = torch.autograd.grad(loss_of(model, 999), [weight])
            note(norm=weight.grad.norm().item())
    if not (CONTROL or is_probe):
        note(norm=weight.grad.norm().item())
""")
run = Run("--local-hosts=1", KIND="".join(WORDS), wait=False)
run.wait(100, until=lambda: run.said("AttributeError"))
conclude(run.said("AttributeError"), run.said("AttributeError") or f"exit {run.status}")
