"""clients-t18. Dense, sparse, dense: one phase opens by pruning, and the next with prune.remove. One full restart in the last phase (not in the control). Word `one`: one kill."""

from phased import output, run
from trial import conclude

rc = run("""
from torch.nn.utils import prune
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for k, stage in job.phases(enumerate(["dense", "sparse", "regrow"])):
    if stage == "sparse": prune.l1_unstructured(model[0], "weight", .5)
    if stage == "regrow": prune.remove(model[0], "weight")
    for step in job.steps(20 * (k + 1)):
        with step: loss(sampler[step.batch]).backward()
        pace(step)
        if step.committed and job.step == 53: kill(1) if WORDS else kill(0, 1)
""")
conclude(
    rc or output().count("Plan:") > 1,
    f"exit {rc}, {output().count('Plan:')} plans; {[x for x in output().splitlines() if 'ValueError:' in x][:1]}",
)
