"""The script exports model.pt every 10 steps, and once more after the loop, with averaged weights.
Each replica then reads that file. Replica 0 is killed two steps before the end, so its replacement
comes at the loop's end. When job.write returns, the file must be that call's. --control: no kill.
"""

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    export = lambda what: job.write("model.pt", lambda file: torch.save({"what": what}, file))
    for step in job.steps(20):
        with step:
            loss_of(model, step.batch).backward()
            time.sleep(0.1)
            if not CONTROL and job.replica == 0 and step.number == 18 and once("kill"):
                kill()
        if step.committed and job.step % 10 == 0:
            export("raw")
    export("averaged")
    note(found=torch.load("model.pt")["what"], replica=job.replica, leads=job.leads)
""")
run = Run("--local-hosts=2", "--spares=1")
need(
    run.status == 0 and len(notes("found")) == 2 and (CONTROL or run.said("Plan:")),
    "the job failed",
    run,
)
conclude(
    any(each["found"] != "averaged" for each in notes("found")),
    f"exit 0; after the last write: {notes('found')}",
)
