"""The lead is suspended for 6 s while it exports. It wakes, and puts its old file over newer ones.

--control: no pause.
"""

from trial import FOLDER, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))

    def export(file):
        file.write(str(job.step).encode())
        if job.step == 5 and job.replica == 0 and not CONTROL and once("pause"):
            freeze(6)

    for step in job.steps(100):
        with step:
            loss_of(model, step.batch).backward()
            time.sleep(0.1)
        if step.committed and job.step in (5, 10, 15):  # three new bests
            if job.write("best.pt", export):
                note(wrote=job.step, replica=job.replica)
""")
run = Run("--local-hosts=2")
wrote = [(each["wrote"], each["replica"]) for each in notes("wrote")]
need(run.status == 0 and 15 in dict(wrote), "the job did not export step 15 and finish", run)
held = int((FOLDER / "best.pt").read_text())
conclude(
    held != 15, f"job.write returned True for (step, replica) {wrote}; best.pt holds step {held}"
)
