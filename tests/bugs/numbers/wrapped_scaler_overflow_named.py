"""No fault. An fp16 loop tracks its GradScaler through a wrapper, as timm's and MAE's NativeScaler are.
Each replica reads its own shard, and one shard has larger targets. As the scale comes down from its
first value, that replica overflows alone for a few steps. Its sound host is named and swapped.

--control: the GradScaler itself is tracked.
"""

from trial import Run, conclude, need, notes, script

script("""
    class NativeScaler:
        def __init__(self):
            self.scaler = torch.amp.GradScaler("cpu")
        def state_dict(self):
            return self.scaler.state_dict()
        def load_state_dict(self, state):
            self.scaler.load_state_dict(state)

    job = firstfault.torch.join("checkpoints")
    model, wrapper = build(), NativeScaler()
    optimizer, scaler = torch.optim.AdamW(model.parameters()), wrapper.scaler
    job.track(model, optimizer, scaler if CONTROL else wrapper)
    for step in job.steps(25, manual=True):
        with step:
            seed = 1000 * job.replica + step.number
            x = torch.randn(16, 8, generator=torch.Generator().manual_seed(seed))
            y = x.sum(1, keepdim=True) * (30 if job.replica == 1 else 1)
            with torch.autocast("cpu", torch.float16):
                loss = nn.functional.mse_loss(model(x), y)
            scaler.scale(loss).backward()
            time.sleep(0.2)
            step.reduce()
            scaler.step(optimizer), scaler.update(), optimizer.zero_grad()
    note(ended=job.step)
""")
run = Run("--local-hosts=3")
need(notes("ended"), "the loop did not end", run)
conclude(
    run.verdicts, f"exit {run.status}; {run.verdicts + run.lines('Plan:') or 'nobody was named'}"
)
