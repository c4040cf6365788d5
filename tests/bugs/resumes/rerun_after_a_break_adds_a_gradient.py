"""A manual loop leaves by `break` at a budget of steps, between optimizer.step() and zero_grad().

A rerun goes on from there, after its own zero_grad(). It must end as one run with no break does.
--control: zero_grad() comes before the break.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    job.track(model, optimizer)
    optimizer.zero_grad()
    for step in job.steps(10, manual=True):
        with step:
            loss_of(model, step.batch).backward()
            step.reduce()
            optimizer.step()
            if CONTROL:
                optimizer.zero_grad()
        if step.committed and job.step == int(os.environ["BUDGET"]):
            break
        optimizer.zero_grad()
    plain = build()
    sgd = torch.optim.SGD(plain.parameters(), 0.05)
    for batch in range(10):
        loss_of(plain, batch).backward()
        sgd.step()
        sgd.zero_grad()
    note(bias=model[2].bias.item(), plain=plain[2].bias.item(), step=job.step)
""")
first = Run("--local-hosts=1", BUDGET=5)
need(first.status == 0, "the first run failed", first)
run = Run("--local-hosts=1", BUDGET=99)
need(run.status == 0, "the rerun failed", run)
last = run.notes("bias")[-1]
conclude(abs(last["bias"] - last["plain"]) > 1e-6, f"exit 0; {last}")
