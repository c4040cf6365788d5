"""No fault. A framework's loop drops a bad batch's gradient after its backward pass, which the manual
says applies to that batch alone. The loop has asked for `len(batches)`, as the manual's example does.
If the first bad batch is the last of a share, firstfault drops that replica's whole share.

It passes if the gradients are plain PyTorch's, or if the script is refused before a wrong update.
--control: the bad batch is the last but one of its share.
"""

from trial import Run, conclude, need, script

script(
    """
    N, STEPS = 8, 12
    BAD = 6 * N + (5 if CONTROL else 7)
    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join("checkpoints")

    def plain():
        model = build()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
        for number in range(STEPS):
            for batch in range(number * N, number * N + N):
                if batch != BAD:
                    (loss_of(model, batch) / N).backward()
            yield model[0].weight.grad.norm().item()
            optimizer.step()
            optimizer.zero_grad()

    def forward_and_backward(batches, count):
        for batch in batches:
            (loss_of(model, batch) * (math.nan if batch == BAD else 1.0)).backward()
            if not model[0].weight.grad.isfinite().all():
                for each in model.parameters():
                    each.grad = None

    wanted = list(plain())
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    job.track(model, optimizer)
    while step := job.begin(STEPS, global_batches=N):
        for batches in step.rounds():
            forward_and_backward(iter(batches), len(batches))
        if job.reduce(step):
            norm = model[0].weight.grad.norm().item()
            optimizer.step()
            optimizer.zero_grad()
            job.end(step)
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
    f"the job exited {run.status}; step {wrong[0]['step']} had {wrong[0]['ratio']:.3f} of the norm of "
    "plain PyTorch's gradient"
    if wrong
    else refused[0]
    if refused
    else "every step had plain PyTorch's gradient",
)
