"""clients-t8. SGDR-like phases, each twice as long as the last: `total += length; length *= 2`. One full restart in the third. The control has none."""

from phased import output, run
from trial import conclude, notes

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
total, length = 0, 6
for cycle in job.phases(range(4)):
    total += length
    for step in job.steps(total):
        with step: loss(sampler[step.batch]).backward()
        if step.committed and job.step == 33: kill(0, 1)
    length *= 2
    if job.leads: note(end=job.step)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ends = [x["end"] for x in notes("r")]
conclude(ends != [6, 18, 42, 90], f"exit 0; the phases ended at {ends}, for [6, 18, 42, 90]")
