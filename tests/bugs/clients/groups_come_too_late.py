"""clients-q3. Words: none (a full restart), `one` (one replica is killed), `frozen` (the same for requires_grad)."""

from phased import output, run
from trial import conclude

rc = run(
    """
model[0].requires_grad_(False); opt = torch.optim.SGD((model if "frozen" in WORDS else model[2]).parameters(), .02); sampler = job.sampler(400, 8); job.track(model, opt)
for epoch in job.phases(range(4)):
    if epoch == 1:
        model[0].requires_grad_(True)
        if "frozen" not in WORDS: opt.add_param_group(dict(params=model[0].parameters()))
    for step in job.steps(12 * (epoch + 1)):
        if "one" in WORDS and epoch >= 1: opt.param_groups[1]["lr"] = .002 * .99 ** step.number
        with step:
            i = sampler[step.batch]
            (model[0](X[i]).square().mean() if "frozen" in WORDS and epoch >= 1 else loss(i)).backward()
        if step.committed: note(n=step.number)
        if step.committed and step.number == 26: kill(*([1] if WORDS else [0, 1]))
        pace(step)
""".replace(
        "    for step in",
        '    if not WORDS and epoch >= 1: opt.param_groups[1]["lr"] = .002 * .8 ** epoch\n    for step in',
    )
)
errors = sorted(
    {
        l
        for l in output().splitlines()
        if l.startswith("[rank0]: ") and ("IndexError" in l or "require grad" in l)
    }
)
assert errors or rc == 0
conclude(
    errors,
    f"exit {rc}, {output().count('] Plan:')} plans, parked: {'park replica' in output()}, {errors}",
)
