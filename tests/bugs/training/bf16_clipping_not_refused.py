"""Clipping before reduce() is not refused for a bfloat16 model, though it bites in every step.

No fault. --control: float32.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    torch.manual_seed(0)
    dtype = torch.float32 if CONTROL else torch.bfloat16
    model = nn.Sequential(nn.Linear(64, 128), nn.Tanh(), nn.Linear(128, 64)).to(dtype)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)
    for step in job.steps(100, manual=True):
        with step:
            x, y = torch.randn(2, 64, 64, generator=torch.Generator().manual_seed(step.batch))
            (model(x.to(dtype)) - y.to(dtype)).square().sum().backward()
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)  # the norm is about 900
            step.reduce()
            note(norm=float(nn.utils.get_total_norm([each.grad for each in model.parameters()])))
            optimizer.step(), optimizer.zero_grad()
""")
run = Run("--local-hosts=2")
if run.status == 1 and "the loop clips" in run.output:
    conclude(False, "it was refused")
need(run.status == 0, "the job neither finished nor was refused", run)
norm = max(each["norm"] for each in notes("norm"))
conclude(
    norm < 0.9, f"exit 0; 100 gradients of norm at most {norm:.2f} were applied, where DDP has 1.0"
)
