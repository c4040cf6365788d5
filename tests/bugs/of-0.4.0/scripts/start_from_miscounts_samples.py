"""A job that starts from an export with another batch size skips or repeats samples, in silence.

Both jobs read by `job.sampler`, with one seed. The first trains 160 samples in batches of 8. The
second has batches of 16, or of 4 with --smaller. A rerun with that change is refused. There is no
fault. The control keeps the size.
"""

import sys

from trial import CONTROL, Run, conclude, need, script

script("""
    job = firstfault.torch.join(f"saved-{RUN}", start_from="export" if RUN == 2 else None)
    model = build()
    optimizer = torch.optim.AdamW(model.parameters())
    X = torch.randn(2000, 8)
    sampler = job.sampler(len(X), batch_size=int(os.environ["SIZE"]), shuffle=False)
    job.track(model, optimizer)
    for step in job.steps(10 * RUN):
        with step:
            samples = sampler[step.batch]
            model(X[samples]).square().mean().backward()
        if step.committed:
            note(samples=samples)
    if RUN == 1:
        job.export("export")
""")
first = Run("--local-hosts=2", SIZE=8)
need(first.status == 0, "the first job failed", first)
second = Run("--local-hosts=2", SIZE=8 if CONTROL else 4 if "--smaller" in sys.argv else 16)
if second.is_refused and not CONTROL:
    conclude(False, "the second job was refused")
need(second.status == 0, "the second job failed", second)
a, b = ([n for each in run.notes("samples") for n in each["samples"]] for run in (first, second))
conclude(
    min(b) != max(a) + 1,
    f"the first job ended with sample {max(a)}, and the second began with {min(b)}",
)
