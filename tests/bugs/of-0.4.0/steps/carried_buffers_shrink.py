"""No fault. A framework keeps its gradients in a flat buffer, and updates at every second step. It
passes the buffer to `track(gradients=...)`, as the manual says. Under a global batch the carried sum
is in every replica's buffer, so it is added up over the replicas and divided by the batches.

It passes if the gradients are plain PyTorch's, or if the script is refused before a wrong update.
--control: the update comes at every step, so that nothing is carried.
"""

from trial import Run, conclude, need, script

script(
    """
    N, STEPS, EVERY = 8, 8, 1 if CONTROL else 2
    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join("checkpoints")

    def add(model, flat, batch, share=1.0):
        parts = torch.autograd.grad(loss_of(model, batch) * share, list(model.parameters()))
        flat += nn.utils.parameters_to_vector(parts)

    def update(model, optimizer, flat):
        for each, part in zip(model.parameters(), flat.split([p.numel() for p in model.parameters()])):
            each.grad = part.view_as(each).clone()
        optimizer.step()
        optimizer.zero_grad()
        flat.zero_()

    def make():
        model = build()
        flat = torch.zeros(sum(each.numel() for each in model.parameters()))
        return model, torch.optim.SGD(model.parameters(), lr=0.02), flat

    def plain():
        model, optimizer, flat = make()
        for number in range(STEPS):
            for batch in range(number * N, number * N + N):
                add(model, flat, batch, 1 / N)
            yield flat.norm().item()
            if (number + 1) % EVERY == 0:
                update(model, optimizer, flat)

    wanted = list(plain())
    model, optimizer, flat = make()
    job.track(model, optimizer, gradients=[flat])
    while step := job.begin(STEPS, global_batches=N):
        for batches in step.rounds(buffers=[flat]):
            for batch in batches:
                add(model, flat, batch)
        if job.reduce(step):
            norm = flat.norm().item()
            if is_update := (step.number + 1) % EVERY == 0:
                update(model, optimizer, flat)
            job.end(step)
            if is_update:
                note(step=step.number, ratio=norm / wanted[step.number])
    """
)
run = Run("--local-hosts=2", limit_s=120)
seen = run.notes("ratio")
wrong = [each for each in seen if abs(each["ratio"] - 1) > 1e-9]
refused = run.lines("RefusalError:")
need(wrong or refused or (run.status == 0 and seen), "the job neither trained nor was refused", run)
conclude(
    wrong,
    f"the job exited {run.status}; the update of step {wrong[0]['step']} had "
    f"{wrong[0]['ratio']:.3f} of the norm of plain PyTorch's gradient"
    if wrong
    else refused[0]
    if refused
    else "every update had plain PyTorch's gradient",
)
