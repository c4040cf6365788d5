"""With float16 gradients, one kill makes a sound job's gradient infinite, and that is applied.

Each batch's gradient is about 20,000, as under a fixed loss scale. A share of two fits in float16,
and so does the mean. The survivor's share of four does not. The control has no kill.
"""

import math

from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("saved")
    model = nn.Linear(4, 1, bias=False).half()
    optimizer = torch.optim.SGD(model.parameters(), 1e-7)
    job.track(model, optimizer)
    for step in job.steps(12, manual=True, global_batches=4):
        with step:
            if step.number == 6 and job.replica == 1 and not CONTROL and once("kill"):
                kill()
            for batch in step.work:
                (model(torch.ones(1, 4).half()).float().sum() * (20000 + 16 * batch)).backward()
            gradient = model.weight.grad[0, 0].item()
            optimizer.step()
            optimizer.zero_grad()
        if step.committed:
            note(gradient=gradient, number=step.number)
""")
run = Run("--local-hosts=2", "--spares=1")
print(run.output[-600:])
if run.is_refused and not run.notes("gradient") and not CONTROL:
    conclude(False, "the script was refused before it trained")
need(run.notes("gradient") and (CONTROL or (FOLDER / "once-kill").exists()), "no kill came", run)
wrong = sorted({each["number"] for each in run.notes("gradient") if math.isinf(each["gradient"])})
conclude(wrong or run.status, f"steps {wrong} applied an infinite gradient; exit {run.status}")
