"""No fault. A transformer trains under bf16 autocast, and node1 has a CPU of an older kind, as
PyTorch's ATEN_CPU_CAPABILITY gives it. On some batches its rounding moves a gradient by under 0.2%.
The floor for 16 bits allows 3%, but fp32 weights get the floor for 32, so node1 is convicted.

It needs a CPU with AVX-512.
--control: no autocast.
"""

import torch
from trial import Run, conclude, need, notes, script

need(torch.backends.cpu.get_cpu_capability() == "AVX512", "this CPU has no AVX-512")
script(
    """
    job = firstfault.torch.join("checkpoints", checkpoint_steps=1000)
    torch.manual_seed(0)
    layer = lambda: nn.TransformerEncoderLayer(64, 4, 128, 0.0, batch_first=True, norm_first=True)
    model = nn.Sequential(nn.Embedding(50, 64), layer(), layer(), nn.Linear(64, 50))
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.001))
    for step in job.steps(246):
        with step:
            size = 2 if step.number < 238 else 512  # the batch size is warmed up
            x = torch.randint(50, (size, 32), generator=torch.Generator().manual_seed(step.batch))
            with torch.autocast("cpu", torch.bfloat16, enabled=not CONTROL):
                loss = nn.functional.cross_entropy(model(x).flatten(0, 1), x.roll(1, 1).flatten())
            loss.backward()
        if step.committed and job.step % 100 == 0:
            note(step=job.step)
    """,
    first="""
    import json, os
    if json.loads(os.environ["FIRSTFAULT_SEAT"])["host"] == "node1":
        os.environ["ATEN_CPU_CAPABILITY"] = "avx2"
    """,
)
run = Run("--local-hosts=3", wait=False)
run.wait(160, until=lambda: run.lines("closed as"))
need(len(notes("step")) >= 6, "the job did not train", run)
named = [line for line in run.verdicts if "gradients" in line]
apart = [line.split(", ")[-1] for line in run.lines("node1: rank 1 got")]
conclude(
    named,
    f"after step {notes('step')[-1]['step']}: {named + apart[:1] or run.lines('unverified') or 'nobody was named'}",
)
