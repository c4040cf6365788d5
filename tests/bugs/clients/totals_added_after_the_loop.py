"""torch-u2. A warm-up of 10 steps, then epochs of 20: `total = 10`, and `total += 20` after each loop. That is refused with no fault. The mended script goes on through one full restart. The control has none."""

from phased import output, run
from trial import conclude, notes

S = """
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
def main():
    total = 10
    for epoch in job.phases(range(4)):
        for step in job.steps(job.step + (20 if epoch else 10) if RUN else total):
            with step: loss(sampler[step.batch]).backward()
            if step.number == 23 and not (CONTROL or job.generation): time.sleep(1.5); os.kill(os.getpid(), 9)
        note(epoch=epoch, end=int(job.step))
        if not RUN: total += 20
main()
"""
is_refused = run(S) == 1 and "job.step + length" in output() and "Plan:" not in output()
rc = run(S, 1)
ends = sorted({(x["epoch"], x["end"]) for x in notes("r")})
conclude(
    not is_refused or rc or ends != [(0, 10), (1, 30), (2, 50), (3, 70)],
    f"refused: {is_refused}; mended, it exits {rc} with {ends}",
)
