"""An unverified loop keeps fp32 master weights for a bf16 model, and moves the gradients to them after
`reduce()`. One replica's gradient is NaN in one step. The others' mean should take its place.
Instead that step updates nothing, and its mean is left behind and added to the next step's gradient.

--control: no NaN.
"""

from trial import Run, conclude, need, notes, script

script("""
    class Mixed:  # as Megatron's and fairseq's wrappers are
        def __init__(self, model):
            self.pairs = [(p, p.detach().float().clone()) for p in model.parameters()]
            self.inner = torch.optim.SGD([m for _, m in self.pairs], lr=0.01)
        def step(self):
            for p, m in self.pairs:
                m.grad, p.grad = p.grad.float(), None
            self.inner.step()
            for p, m in self.pairs:
                p.data.copy_(m)
        def zero_grad(self):
            self.inner.zero_grad()

    job = firstfault.torch.join("checkpoints")
    model = build().bfloat16()
    optimizer = Mixed(model)
    job.track(model, optimizer.inner)
    for step in job.steps(12, manual=True):
        with step:
            seed = 1000 * job.replica + step.number
            x = torch.randn(16, 8, generator=torch.Generator().manual_seed(seed)).bfloat16()
            loss = (model(x) - x.sum(1, keepdim=True)).square().mean()
            is_broken = job.host == "node1" and step.number == 6 and not CONTROL
            (loss * (math.nan if is_broken else 1)).backward()
            step.reduce()
            before = optimizer.pairs[0][1].clone()
            optimizer.step(), optimizer.zero_grad()
        if step.committed and job.replica == 0:
            note(step=step.number, moved=float((optimizer.pairs[0][1] - before).norm()), members=step.members)
""")
run = Run("--local-hosts=3")
need(len(notes("step")) == 12, "the loop did not end", run)
moved = [round(each["moved"], 4) for each in notes("step")[5:9]]
members = notes("step")[6]["members"]
conclude(
    not moved[1] > 0,
    f"exit {run.status}; steps 5 to 8 moved the weights by {moved}; step 6 had members {members}",
)
