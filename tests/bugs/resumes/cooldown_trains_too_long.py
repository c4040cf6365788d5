"""Three epochs add up their totals, and a cool-down then runs to step 70 (`step`: job.step + 10).

That is refused with no fault. The mended script is restarted in the third epoch, and must still end at step 70.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    total = 0
    for phase in job.phases(["epoch 1", "epoch 2", "epoch 3", "cool-down"]):
        total += 20 * (os.environ["RUN"] == "1")
        ends = {"cool-down": job.step + 10 if os.environ["BY_STEP"] == "1" else 70}
        mended = os.environ["RUN"] == "2"
        for step in job.steps(ends.get(phase, job.step + 20) if mended else total):
            with step:
                loss_of(model, step.batch).backward()
                restart_once(job, step, 47)
    note(end=job.step)
""")
run = Run("--local-hosts=2", BY_STEP=0)
if run.status != 1 or not run.said("job.step + length") or run.said("Plan:"):
    conclude(True, f"exit {run.status}, and no refusal before the fault")
run = Run("--local-hosts=2", port=40, BY_STEP=int("step" in WORDS))
need(run.status == 0, "the job did not finish", run)
ends = {each["end"] for each in notes("end")}
conclude(ends != {70}, f"exit 0 at step {ends}, where the script asks for 70")
