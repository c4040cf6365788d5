"""In `step.work`, a gradient that is set by hand replaces the earlier batches' of its share.

The script takes gradients from `torch.func.grad`, and sets `.grad` for each batch. Its parameters
have `requires_grad=False`. There is no fault. In the control they have `requires_grad=True`.
"""

from trial import CONTROL, Run, conclude, need, plain, script

script("""
    job = firstfault.torch.join("saved")
    model = build().requires_grad_(CONTROL)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)

    def loss_at(weights, batch):
        return loss_of(lambda x: torch.func.functional_call(model, weights, x), batch)

    for step in job.steps(10, manual=True, global_batches=6):
        with step:
            for batch in step.work:
                weights = {name: each.detach() for name, each in model.named_parameters()}
                gradients = torch.func.grad(loss_at)(weights, batch)
                for name, each in model.named_parameters():
                    each.grad = gradients[name]
            optimizer.step()
            optimizer.zero_grad()
    note(sum=summary(model))
""")
right = plain("""
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for step in range(10):
        (sum(loss_of(model, 6 * step + at) for at in range(6)) / 6).backward()
        optimizer.step()
        optimizer.zero_grad()
    right = summary(model)
""")["right"]
run = Run("--local-hosts=2")
if run.is_refused and not CONTROL:
    conclude(False, "the script was refused")
need(run.status == 0, "the job failed", run)
apart = abs(run.last("sum") - right)
conclude(apart > 1e-9, f"the job exited 0, and a sum over its weights is {apart:.2g} off")
