"""clients-t17. Each phase builds a hand-written warm-up scheduler, and opens with `if job.step >= end: continue` (not in the control). The finished job is rerun with one more phase."""

from phased import output, run, trained
from trial import conclude

S = """
class WarmUp:
    def __init__(s, opt): s.opt, s.n = opt, 0; s.step()
    def step(s):
        s.n += 1
        for g in s.opt.param_groups: g["lr"] = .001 * s.n
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for k in job.phases(range(2 + RUN)):
    if job.step >= 10 * (k + 1) and not CONTROL: continue
    schedule = WarmUp(opt)
    for step in job.steps(10 * (k + 1), manual=True):
        with step:
            loss(sampler[step.batch]).backward(); step.reduce(); lr = opt.param_groups[0]["lr"]; opt.step(); schedule.step(); opt.zero_grad()
        if step.committed: note(n=step.number, lr=round(lr * 1000))
"""
rc = run(S, 0) or run(S, 1)
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
got = [x["lr"] for x in trained() if x["n"] >= 20 and x["r"] == 0]
conclude(
    got != [*range(1, 11)], f"exit 0; the last phase's rates, in thousandths: {got}, for 1 to 10"
)
