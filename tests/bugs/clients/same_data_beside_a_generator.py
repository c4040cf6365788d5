"""clients-q9. dist.get_rank() divides the data, so all replicas read the same. The control draws its noise from the global generator."""

from phased import output, run, trained
from trial import conclude

rc = run("""
import torch.distributed as dist
batches = job.stream(DataLoader(range(dist.get_rank(), 400, dist.get_world_size()), 4))
torch.manual_seed(job.replica); noise = None if CONTROL else torch.Generator().manual_seed(job.replica)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches] if CONTROL else [batches, noise])
for step in job.steps(30):
    with step:
        i = next(batches); F.mse_loss(model(X[i] + .1 * torch.randn(4, 8, generator=noise)), Y[i]).backward()
    if step.committed: note(n=step.number, ids=i.tolist())
""")
if rc and "the same data" in output():
    conclude(False, "refused")
assert rc == 0
t = trained()
same = sum(a["ids"] == b["ids"] for a, b in zip(t[::2], t[1::2], strict=False))
conclude(same, f"exit 0; both replicas trained on the same samples in {same} of 30 steps")
