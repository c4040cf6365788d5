"""clients-t9. DDP with find_unused_parameters within each replica, summing over three steps under no_sync. Two heads by turns. One full restart in mid-sum.
The control leaves out no_sync."""

from phased import run
from trial import conclude, notes

rc = run(
    """
import contextlib, torch.distributed as dist
class Net(nn.Module):
    def __init__(s): super().__init__(); s.body, s.heads = nn.Linear(8, 16), nn.ModuleList([nn.Linear(16, 1), nn.Linear(16, 1)])
    def forward(s, x, t): return s.heads[t](s.body(x).tanh())
model = nn.parallel.DistributedDataParallel(Net(), find_unused_parameters=True)
opt = torch.optim.SGD(model.parameters(), .01); sampler = job.sampler(400, 8); job.track(model, opt)
for step in job.steps(24, manual=True):
    with step:
        i, last = sampler[step.batch][dist.get_rank()::2], step.number % 3 == 2
        with contextlib.nullcontext() if last or CONTROL else model.no_sync():
            F.mse_loss(model(X[i], int(step.number % 3 == 0)), Y[i]).backward()
        step.reduce()
        if last: opt.step(); opt.zero_grad()
    if step.committed and job.step == 12 and not job.generation: time.sleep(1.5); os.kill(os.getpid(), 9)
note(digest=job.digest())
""",
    flags=["--nproc-per-node=2", "--tp=2"],
)
conclude(
    rc or len({x["digest"] for x in notes("digest")}) > 1,
    f"exit {rc}; DDP ranks ended with {len({x['digest'] for x in notes('digest')})} different models",
)
