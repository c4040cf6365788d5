"""A job that starts from pretrained weights loses what its first phase's opening lines set.

The script fine-tunes from step 0 in two phases, and sets each phase's rate as it opens. Those lines
have never run before, yet the first phase trains at the rate that the folder holds: 0.1 in place of
0.001. With --lone there are no phases, and the lines after `track` zero the head. In the control the
script loads the same folder itself, before `track`.
"""

import sys

from trial import FOLDER, Run, conclude, need, plain, script

LONE = "--lone" in sys.argv
BUILD = """
    import warnings
    import torch.distributed.checkpoint as dcp
    warnings.filterwarnings("ignore", "torch.distributed is")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
"""
OPEN = "nn.init.zeros_(model[4].weight)" if LONE else 'optimizer.param_groups[0]["lr"] = lr'
RATES = [0.1] if LONE else [0.001, 0.0001]
right = plain(
    BUILD
    + f"""
    for batch in range(100, 110):
        loss_of(model, batch).backward(), optimizer.step(), optimizer.zero_grad()
    dcp.save({{"model": model, "optimizer": optimizer}}, checkpoint_id="{FOLDER}/pretrained")
    batches = iter(range(100))
    for lr in {RATES}:
        {OPEN}
        for _ in range(5):
            ((loss_of(model, next(batches)) + loss_of(model, next(batches))) / 2).backward()
            optimizer.step(), optimizer.zero_grad()
    weights = summary(model)
"""
)["weights"]
script(
    BUILD
    + f"""
    if CONTROL:
        dcp.load({{"model": model, "optimizer": optimizer}}, checkpoint_id="pretrained")
    start = None if CONTROL else firstfault.torch.StartFrom("pretrained", step=0)
    job = firstfault.torch.join("saved", start_from=start)
    job.track(model, optimizer)
    for lr in {RATES if LONE else f"job.phases({RATES})"}:
        {OPEN}
        for step in job.steps(job.step + 5):
            if job.step == 0:
                note(rate=optimizer.param_groups[0]["lr"], head=model[4].weight.norm().item())
            with step:
                loss_of(model, step.batch).backward()
    note(weights=summary(model))
"""
)
run = Run("--local-hosts=2")
print(run.output[-1500:])
if run.status == 1 and not run.notes("rate") and (refusal := run.said("RefusalError")):
    conclude(False, f"refused before it trained: {refusal}")
need(run.status == 0, "the job did not finish", run)
apart = abs(run.last("weights") - right)
conclude(
    apart > 1e-9,
    f"the first step had a rate of {run.last('rate'):g} and a head of norm {run.last('head'):.2g}; "
    f"the job exited 0, {apart:.2g} from plain PyTorch",
)
