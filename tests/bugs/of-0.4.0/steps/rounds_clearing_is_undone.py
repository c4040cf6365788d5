"""No fault. A framework's loop under `step.rounds` clears the gradients as its passes begin, as
most `train_step` functions do. firstfault has just set the last step's gradients aside as carried
ones, and adds them back after the sum. So each update uses the sum of all steps' gradients so far.

It passes if the weights are plain PyTorch's, or if the script is refused before a wrong update.
--work: the loop uses `step.work`, and sets each gradient to None before each pass.
--control: `zero_grad()` comes before `step.rounds` or `step.work`.
"""

import sys

from trial import Run, conclude, need, script

script(
    """
    N, STEPS = 6, 12
    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join("checkpoints")

    def weights(model):
        return nn.utils.parameters_to_vector(model.parameters()).detach()

    def plain():
        model = build()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
        for number in range(STEPS):
            optimizer.zero_grad()
            for batch in range(number * N, number * N + N):
                (loss_of(model, batch) / N).backward()
            optimizer.step()
            yield weights(model)

    wanted = list(plain())
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)

    def forward_and_backward(batches, count):
        if not CONTROL:
            optimizer.zero_grad()
        for batch in batches:
            loss_of(model, batch).backward()

    job.track(model, optimizer)
    while step := job.begin(STEPS, global_batches=N):
        if CONTROL:
            optimizer.zero_grad()
        if os.environ["WORK"] == "1":
            for batch in step.work:
                for each in model.parameters():
                    each.grad = None
                loss_of(model, batch).backward()
        else:
            for batches in step.rounds():
                forward_and_backward(iter(batches), len(batches))
        if job.reduce(step):
            optimizer.step()
            job.end(step)
            note(step=step.number, gap=(weights(model) - wanted[step.number]).abs().max().item())
    """
)
run = Run("--local-hosts=2", limit_s=120, WORK=int("--work" in sys.argv))
gaps = run.notes("gap")
wrong = [each for each in gaps if each["gap"] > 1e-9]
refused = run.lines("RefusalError:")
need(wrong or refused or (run.status == 0 and gaps), "the job neither trained nor was refused", run)
conclude(
    wrong,
    f"the job exited {run.status}; from step {wrong[0]['step']} its weights are not plain PyTorch's, "
    f"and they end {wrong[-1]['gap']:.3g} away"
    if wrong
    else refused[0]
    if refused
    else "the weights are plain PyTorch's at every step",
)
