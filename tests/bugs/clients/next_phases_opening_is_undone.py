"""clients-t1. Epoch 1 adds a group. Each epoch opens with `if job.step >= end: continue` and halves the rates. The finished job is rerun with more epochs.
The control has no such test of job.step. Word: `restart` (a full restart after epoch 1's loop, and no rerun)."""

from phased import output, run, trained
from trial import WORDS, conclude

S = """
model[0].requires_grad_(False); opt = torch.optim.SGD(model[2].parameters(), .04, momentum=.5); sampler = job.sampler(400, 4); job.track(model, opt)
for epoch in job.phases(range(4 if RUN or WORDS else 2)):
    if job.step >= 10 * (epoch + 1) and not CONTROL: continue
    if epoch == 1: model[0].requires_grad_(True); opt.add_param_group(dict(params=model[0].parameters(), lr=.008))
    for g in opt.param_groups: g["lr"] /= 2
    for step in job.steps(10 * (epoch + 1)):
        with step: loss(sampler[step.batch]).backward()
        if step.committed: note(n=step.number, lr=[g["lr"] for g in opt.param_groups])
    if epoch == 1 and WORDS and not job.generation: time.sleep(1.5); os.kill(os.getpid(), 9)
"""
rc = run(S, 0) or (0 if WORDS else run(S, 1))
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
got = [x["lr"] for x in trained() if x["n"] % 10 == 5 and x["r"] == 0]
want = [[0.02], [0.01, 0.004], [0.005, 0.002], [0.0025, 0.001]]
conclude(got != want, f"exit 0; rates by epoch {got}, for {want}")
