"""Three replicas have one global batch each, under `step.rounds` with `len(batches)`. After each pass
the script shrinks one layer's gradient, which the manual says applies to that batch alone. One
replica is killed. While a survivor has two batches in a round, the first gets the edit twice.

It passes if the gradients are plain PyTorch's, or if the script is refused before a wrong update.
--control: no kill.
"""

from trial import Run, conclude, need, script

script(
    """
    N, STEPS = 3, 30
    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join("checkpoints")

    def plain():
        model = build()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
        for number in range(STEPS):
            for batch in range(number * N, number * N + N):
                (loss_of(model, batch) / N).backward()
            model[0].weight.grad.mul_(0.1)
            yield model[0].weight.grad.norm().item()
            optimizer.step()
            optimizer.zero_grad()

    def forward_and_backward(batches, count):
        for batch in batches:
            if not CONTROL and job.step == 10 and job.replica == 1 and once("kill"):
                kill()
            loss_of(model, batch).backward()
            model[0].weight.grad.mul_(0.1)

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
            time.sleep(0.1)
    """
)
run = Run("--local-hosts=3", "--spares=1", limit_s=120)
seen = run.notes("ratio")
wrong = [each for each in seen if abs(each["ratio"] - 1) > 1e-9]
refused = run.lines("RefusalError:")
need(wrong or refused or (run.status == 0 and seen), "the job neither trained nor was refused", run)
conclude(
    wrong,
    f"the job exited {run.status}; at step {wrong[0]['step']} the layer's gradient had "
    f"{wrong[0]['ratio']:.3f} of the norm of plain PyTorch's"
    if wrong
    else refused[0]
    if refused
    else "every step had plain PyTorch's gradient",
)
