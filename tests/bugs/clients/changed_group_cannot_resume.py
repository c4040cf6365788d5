"""clients-q4. Words: none (parameters are added to a group), `drop` (a group is taken out as its layer is frozen)."""

from phased import output, run
from trial import conclude

S = """
opt = torch.optim.SGD([dict(params=model[k].parameters()) for k in ((2, 0) if WORDS else (2,))], .02); sampler = job.sampler(400, 8); job.track(model, opt)
for epoch in job.phases(range(4)):
    if epoch == 1:
        if WORDS: model[0].requires_grad_(False); opt.param_groups.pop()
        else: opt.param_groups[0]["params"].extend(model[0].parameters())
    for step in job.steps(12 * (epoch + 1)):
        with step: loss(sampler[step.batch]).backward()
        if step.committed and step.number == 32: kill(0, 1)
"""
rc = run(S)
again = rc and run(S, 1)
assert rc == 0 or "does not fit" in output()
conclude(
    rc,
    f"exit {rc}, rerun {again}; "
    + "".join([l for l in output().splitlines() if "has failed" in l][-1:]),
)
