"""A model has fixed random features in a buffer with persistent=False, and each replica seeds by its
number. At step 0 all take the lowest replica's, as under DDP. After a full restart they do not, so
replicas train different models to the end, and the job exits 0.

--rerun: the job is stopped and run again, in place of the restart.
--control: neither.
"""

import sys

from trial import CONTROL, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    torch.manual_seed(1234 + job.replica)
    model = nn.Sequential(nn.Linear(32, 1))
    model.register_buffer("features", torch.randn(8, 32) / 4, persistent=False)
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.05))
    for step in job.steps(120):
        if step.number == 62 and not CONTROL and once("interrupt"):
            ask(os.environ["HOW"])
        with step:
            loss = loss_of(lambda x: model((x @ model.features).tanh()), step.batch)
            loss.backward()
            if step.number > 60 and not CONTROL and job.generation == 0 and os.environ["RUN"] == "1":
                time.sleep(1.5)
    with torch.no_grad():
        loss = loss_of(lambda x: model((x @ model.features).tanh()), 10**6).item()
    note(features=model.features.sum().item(), loss=loss, replica=job.replica)
""")
is_rerun = "--rerun" in sys.argv and not CONTROL
run = Run("--local-hosts=3", limit_s=100, HOW="stop" if is_rerun else "restart")
if is_rerun:
    run = Run("--local-hosts=3", limit_s=70, HOW="")
need(CONTROL or run.lines("resuming from"), "no checkpoint was loaded", run)
if run.status == 1 and "RefusalError" in run.output:
    conclude(False, "it was refused")
ends = sorted(run.notes("features"), key=lambda each: each["replica"])
need(len(ends) == 3, "the job did not finish", run)
conclude(
    len({each["features"] for each in ends}) > 1,
    f"exit {run.status}; the replicas' final losses on one batch are {[round(e['loss'], 3) for e in ends]}",
)
