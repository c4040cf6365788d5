"""The deputy keeps its draft while it sits out, and puts it over newer exports on its return.

Replicas 0 and 1 (one host, two ranks) are suspended together for 6 s, in a forward pass, with no
export in progress. --control: no pause.
"""

from trial import FOLDER, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(100):
        with step:
            if step.number == 5 and job.replica < 2 and not CONTROL and once(job.replica):
                freeze(6)
            loss_of(model, step.batch).backward()
            time.sleep(0.1)
        if step.committed and job.step in (5, 10, 15):  # three new bests
            if job.write("best.pt", lambda file: file.write(str(job.step).encode())):
                note(wrote=job.step, replica=job.replica)
""")
run = Run("--local-hosts=2", "--nproc-per-node=2")
wrote = [(each["wrote"], each["replica"]) for each in notes("wrote")]
need(run.status == 0 and 15 in dict(wrote), "the job did not export step 15 and finish", run)
held = int((FOLDER / "best.pt").read_text())
conclude(
    held != 15, f"job.write returned True for (step, replica) {wrote}; best.pt holds step {held}"
)
