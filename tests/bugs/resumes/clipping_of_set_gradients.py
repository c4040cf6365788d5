"""Clipping before reduce() is not refused if the script set `.grad` itself, here from torch.autograd.grad.

--control: it calls backward(), and is refused.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    parameters = list(model.parameters())
    job.track(model, torch.optim.SGD(parameters, 0.01))
    for step in job.steps(20):
        with step:
            loss = loss_of(model, step.batch)
            if CONTROL:
                loss.backward()
            else:
                for each, gradient in zip(parameters, torch.autograd.grad(loss, parameters)):
                    each.grad = gradient
            nn.utils.clip_grad_norm_(parameters, 0.1)
""")
run = Run("--local-hosts=2")
need(run.status == 0 or run.said("clips"), "the job failed otherwise", run)
conclude(run.status == 0, f"exit {run.status}")
