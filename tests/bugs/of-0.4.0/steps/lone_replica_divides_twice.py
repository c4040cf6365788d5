"""Two replicas train under a global batch. The optimizer holds one flat parameter, and the module's
weights and gradients are views of it and of its gradient. One replica is killed. While the other is
alone, each gradient is divided by the batches once for the view and once more for the flat tensor.

It passes if the weights are plain PyTorch's, or if the script is refused before a wrong update.
--control: no kill.
"""

from trial import Run, conclude, need, script

script(
    """
    N, STEPS = 8, 30
    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join("checkpoints")

    def make():
        model = build()
        flat = nn.Parameter(nn.utils.parameters_to_vector(model.parameters()).detach())
        flat.grad, at = torch.zeros_like(flat), 0
        for each in model.parameters():
            each.data = flat.data[at : at + each.numel()].view_as(each)
            each.grad = flat.grad[at : at + each.numel()].view_as(each)
            at += each.numel()
        return model, flat, torch.optim.SGD([flat], lr=0.02)

    def plain():
        model, flat, optimizer = make()
        for number in range(STEPS):
            for batch in range(number * N, number * N + N):
                (loss_of(model, batch) / N).backward()
            yield flat.grad.norm().item()
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)

    wanted = list(plain())
    model, flat, optimizer = make()
    job.track(model, optimizer)
    for step in job.steps(STEPS, manual=True, global_batches=N):
        with step:
            for batch in step.work:
                if not CONTROL and step.number == 10 and job.replica == 1 and once("kill"):
                    kill()
                loss_of(model, batch).backward()
            norm = flat.grad.norm().item()
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)
        if step.committed:
            note(step=step.number, ratio=norm / wanted[step.number], members=len(step.members))
            time.sleep(0.1)
    """
)
run = Run("--local-hosts=2", "--spares=1", limit_s=150)
seen = run.notes("ratio")
wrong = [each for each in seen if abs(each["ratio"] - 1) > 1e-9]
refused = run.lines("RefusalError:")
need(wrong or refused or (run.status == 0 and seen), "the job neither trained nor was refused", run)
conclude(
    wrong,
    f"the job exited {run.status}; step {wrong[0]['step']}, with {wrong[0]['members']} member(s), "
    f"applied {wrong[0]['ratio']:.4f} of plain PyTorch's gradient"
    if wrong
    else refused[0]
    if refused
    else "every step applied plain PyTorch's gradient",
)
