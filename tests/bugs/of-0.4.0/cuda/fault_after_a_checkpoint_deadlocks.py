"""Under a global batch over NCCL, a fault in the step after a checkpoint deadlocks the survivors.

Shown on a stand-in. One survivor repeats the writer's batch, then sends its own sums early and
waits for its device. The other waits to compare shares before it sends its sums. Neither goes on.

--control kills the rank one step later. --host has the trigger, and no NCCL. --to-the-end lets the
job run on, to show what the time-out then does.
"""

import sys

from lab import Job, end

SCRIPT = """
job, model = firstfault.torch.join("checkpoints", checkpoint_steps=10), build()
job.track(model, torch.optim.SGD(model.parameters(), lr=0.01))
for step in job.steps(40, global_batches=6):
    with step:
        if (job.replica, step.number) == (2, 20 + CONTROL) and once("kill"):
            os.kill(os.getpid(), signal.SIGKILL)
        for batch in step.work:
            loss_of(model, batch).backward()
    note(replica=job.replica, generation=job.generation, step=step.number)
"""

flags, still_s = "--local-hosts=3 --spares=1", 70
if "--to-the-end" in sys.argv:
    flags, still_s = f"{flags} --collective-timeout=70", None
job = Job(SCRIPT, flags, limit_s=280, still_s=still_s)
if not (job.folder / "once-kill").exists():
    raise RuntimeError("the job did not come to its fault")
survivors = [each for each in job.notes if each["replica"] < 2]
blamed = job.said(r"Verdict: \w+ node(\[0|0|1)")
if job.status == 0 and not blamed and not any(each["generation"] for each in survivors):
    end(False, "the survivors kept their processes, and trained to the end")
if not blamed and job.stood_s < 45:
    raise RuntimeError(f"the job ended with {job.status}, for another cause")
end(
    True,
    f"the job stood for {job.stood_s:.0f} s after one kill; {[*blamed, *job.said('full restart')]}",
)
