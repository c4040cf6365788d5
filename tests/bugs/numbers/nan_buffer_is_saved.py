"""A model scales its inputs by their running range, in buffers that start at +inf and -inf, as
PyTorch's observers do. One batch holds a NaN. The loop skips that step, but the buffers are NaN for
good. They are saved all the same, the sound checkpoints are pruned, and the job exits 0.

--unsaved: the buffers start finite and have persistent=False. Checkpoints hold those too.
--control: they start finite. The saves are then declined, and the sound checkpoints stay.
"""

import sys

from trial import CONTROL, FOLDER, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10, keep_checkpoints=2)
    model, is_unsaved = build(), os.environ["UNSAVED"] == "True"
    start = 1.0 if CONTROL or is_unsaved else math.inf
    model.register_buffer("low", torch.tensor(start), persistent=not is_unsaved)
    model.register_buffer("high", torch.tensor(-start), persistent=not is_unsaved)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    job.track(model, optimizer)
    for step in job.steps(60, manual=True):
        with step:
            x = torch.randn(16, 8, generator=torch.Generator().manual_seed(step.batch))
            y = x.sum(1, keepdim=True)
            if step.batch == 50:
                x[0, 0] = math.nan
            model.low.copy_(model.low.minimum(x.min())), model.high.copy_(model.high.maximum(x.max()))
            (model((x - model.low) / (model.high - model.low)) - y).square().mean().backward()
            time.sleep(0.05)
            step.reduce()
            if nn.utils.clip_grad_norm_(model.parameters(), 1.0).isfinite():
                optimizer.step()
            optimizer.zero_grad()
    note(low=model.low.item())
""")
run = Run("--local-hosts=2", UNSAVED="--unsaved" in sys.argv and not CONTROL)
need(notes("low") and str(notes("low")[0]["low"]) == "nan", "the buffer did not become NaN", run)
kept = sorted(int(each.parent.name[5:]) for each in FOLDER.glob("checkpoints/*/step-*/shard-0"))
conclude(
    max(kept) > 25,
    f"exit {run.status}; NaN since step 25, and the checkpoints left are of steps {kept}",
)
