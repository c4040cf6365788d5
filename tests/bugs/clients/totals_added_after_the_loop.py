"""torch-u2. A warm-up of 10 steps, then epochs of 20: `total = 10`, and `total += 20` after each loop. One full restart in the second phase. The control has no fault."""

from phased import run
from trial import conclude, notes

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
def main():
    total = 10
    for epoch in job.phases(range(4)):
        for step in job.steps(total):
            with step: loss(sampler[step.batch]).backward()
            if step.number == 23: kill(0, 1)
        note(epoch=epoch, end=int(job.step))
        total += 20
main()
""")
ends = sorted({(x["epoch"], x["end"]) for x in notes("r")})
conclude(rc or ends != [(0, 10), (1, 30), (2, 50), (3, 70)], f"exit {rc}; {ends}")
