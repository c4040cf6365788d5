"""clients-q7. Totals that are added up from job.step train too long after a full restart."""

from phased import output, run
from trial import conclude, notes

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 8); job.track(model, opt)
total = job.step
for epoch in job.phases(range(3)):
    total += 20
    for step in job.steps(total):
        with step: loss(sampler[step.batch]).backward()
        if step.committed and step.number == 33: kill(0, 1)
    note(epoch=epoch, end=job.step)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ends = list({x["epoch"]: x["end"] for x in notes("r")}.values())
conclude(ends != [20, 40, 60], f"exit 0; epochs ended at {ends}")
