"""A layer that a phase freezes at its top, and unfreezes in its loop, stays frozen after a resume.

The job is stopped after the unfreezing, and run again. --control: it is not stopped.
"""

from trial import CONTROL, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for task in job.phases([1, 2]):
        model[0].requires_grad_(False)  # each task first trains the head alone
        for step in job.steps(task * 60):
            with step:
                if step.number == (task - 1) * 60 + 5:
                    model[0].requires_grad_(True)
                loss_of(model, step.batch).backward()
                time.sleep(0.1 if task == 1 else 0)
            if step.committed and job.leads:
                note(step=step.number, trains=model[0].weight.grad is not None)
                if step.number == 10 and not CONTROL and once("stop"):
                    ask("stop")
""")
run = Run("--local-hosts=2")
if not CONTROL:
    need(
        run.status == 0 and run.notes("step")[-1]["step"] < 55, "the job did not stop in time", run
    )
    run = Run("--local-hosts=2")
need(run.status == 0, "the job did not finish", run)
frozen = [e["step"] for e in run.notes("step") if e["step"] % 60 >= 5 and not e["trains"]]
conclude(
    frozen, f"exit 0; steps after the unfreezing in which the layer did not train: {len(frozen)}"
)
