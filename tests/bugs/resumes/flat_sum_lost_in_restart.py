"""A loop accumulates three steps' gradients in a buffer that it gives to reduce(), as Megatron does.

The checkpoint of step 10 falls within one such sum, and the job is restarted at step 13. It must end
as a plain loop does. --control: the same restart, with the sum kept in `.grad`.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    is_flat, CONTROL = not CONTROL, False
    model, flat = nn.Linear(64, 1, bias=False), torch.zeros(1, 64)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), 2.0)
    job.track(model, optimizer)
    for step in job.steps(18, manual=True):
        with step:
            (-model(torch.eye(64)[step.batch])).sum().backward()  # a weight counts its batch's uses
            if os.environ["RUN"] == "1":
                restart_once(job, step, 13)
            if is_flat:
                flat += model.weight.grad
                model.weight.grad = None
            step.reduce(buffers=[flat] * is_flat)
            if step.number % 3 == 2:
                if is_flat:
                    model.weight.grad = flat.clone()
                    flat.zero_()
                optimizer.step()
                optimizer.zero_grad()
    note(uses=model.weight[0, : job.batches].tolist())
""")
run = Run("--local-hosts=2")
if refusal := run.said("RefusalError"):
    run = Run("--local-hosts=2", port=40)  # as the refusal advises
need(run.status == 0 and run.said("resuming from"), "the job did not restart and finish", run)
wrong = {batch: uses for batch, uses in enumerate(notes("uses")[0]["uses"]) if uses != 1}
conclude(
    wrong or refusal, f"refused: {bool(refusal)}; then exit 0; batches not applied once: {wrong}"
)
