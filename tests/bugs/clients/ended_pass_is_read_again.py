"""clients-t20. Each epoch is exactly one pass of a stream, and opens by setting its WeightedRandomSampler's weights from the epoch's number.
One replica is killed in the evaluation after epoch 0 (not in the control). Word `rerun`: no fault, and the finished job is rerun with more epochs."""

from phased import run
from trial import WORDS, conclude

S = """
torch.manual_seed(job.replica)
order = WeightedRandomSampler(torch.ones(400), 40); batches = job.stream(DataLoader(range(400), 4, sampler=order))
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for epoch in job.phases(range(2 + RUN if WORDS else 3)):
    order.weights = torch.linspace(1, 1 + epoch, 400).double()
    for step in job.steps(10 * (epoch + 1)):
        with step: loss(next(batches)).backward()
        pace(step)
    if epoch == 0 and not WORDS: kill(1)
"""
rc = run(S) or (run(S, 1) if WORDS else 0)
conclude(rc, f"exit {rc};")
