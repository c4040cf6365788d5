"""torch-u3. A generator flattens the phases into attempts, by a helper that calls job.steps. The loop counts attempts for its log. No fault. The control has no enumerate."""

from phased import run
from trial import conclude

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
def steps_of(epoch): return job.steps(10 * (epoch + 1))
def attempts(epochs):
    for epoch in epochs:
        for step in steps_of(epoch): yield epoch, step
for i, (epoch, step) in ((0, each) for each in attempts(job.phases(range(3)))) if CONTROL else enumerate(attempts(job.phases(range(3)))):
    with step: loss(sampler[step.batch]).backward()
    if i % 10 == 0: print("still alive", epoch, step.number)
note(end=int(job.step))
""")
conclude(rc, f"exit {rc}")
