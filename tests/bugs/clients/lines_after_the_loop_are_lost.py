"""clients-q1. Words: none (a kill in the last epoch's evaluation), `rerun` (no fault; the finished job is run again), `continue` (wrong weights)."""

import json

from phased import output, run
from trial import CONTROL, FOLDER, WORDS, conclude

S = """
opt = torch.optim.SGD(model.parameters(), .02); sch = torch.optim.lr_scheduler.StepLR(opt, 1, .5); c = Counts(best=math.inf, epoch=None)
sampler = job.sampler(400, 8); job.track(model, opt, sch, c)
for epoch in job.phases(range(3 if "continue" in WORDS else 100)):
    if "continue" in WORDS:
        if job.step >= 15 * (epoch + 1): continue  # this epoch is done
    elif job.step >= 45: break  # max_steps
    for step in job.steps(15 * (epoch + 1), manual=True):
        with step:
            opt.zero_grad(); loss(sampler[step.batch]).backward(); step.reduce(); opt.step()
    if not WORDS and epoch == 2: kill(1)
    if "continue" in WORDS and epoch == 0: kill(0, 1)
    if not WORDS and epoch == 2: time.sleep(4)  # the evaluation
    sch.step()
    if (v := loss(slice(None)).item()) < c.best: c.best, c.epoch = v, epoch
job.write("result.json", lambda f: f.write(json.dumps(dict(best_epoch=c.epoch, lr=opt.param_groups[0]["lr"], best=c.best)).encode()))
"""
rc = run(S)
if "rerun" in WORDS and not CONTROL:
    assert rc == 0
    print("first run:", (FOLDER / "result.json").read_text())
    rc = run(S, 1)
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
r = json.loads((FOLDER / "result.json").read_text())
conclude(
    (r["best_epoch"], r["lr"]) != (2, 0.0025),
    f"exit 0, exported {r}; plain PyTorch has best_epoch 2 and lr 0.0025",
)
