"""K3, K4 and K7: what is not tracked starts again in a new process, and the job exits 0.

Give one of k3 (a scheduler that is no LRScheduler), k4 (a loader), k7 (a setting that is changed at
step.number == 5) or k7-total (a total from job.step). Every rank is killed once at step 27, so the
job goes back to step 20. --control: no kill.
"""

import sys

from trial import Run, conclude, need, notes, script

script("""
    class Schedule:
        count = 0
        def __init__(self, optimizer):
            self.optimizer = optimizer
        def step(self):
            self.count += 1
            self.optimizer.param_groups[0]["lr"] = 0.01 / self.count

    case = os.environ["CASE"]
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model, weight = build(), 1.0
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    schedule = Schedule(optimizer)
    batches = iter(torch.utils.data.DataLoader(range(job.replica, 1000, job.replicas)))
    job.track(model, optimizer)
    for step in job.steps(job.step + 40 if case == "k7-total" else 40, manual=True):
        with step:
            if step.number == 27 and not CONTROL and once(job.replica):
                time.sleep(0.5)
                kill()
            if step.number == 5 and case == "k7":
                weight = 0.5
            sample = int(next(batches)) if case == "k4" else step.batch
            (weight * loss_of(model, sample)).backward()
            time.sleep(0.3 if 20 < step.number < 28 else 0)
            step.reduce(), optimizer.step(), optimizer.zero_grad()
            if case == "k3":
                schedule.step()
    if job.replica == 0:
        note(end={"k3": schedule.count, "k4": sample, "k7": weight, "k7-total": job.step}[case])
""")
WANTED = {"k3": 40, "k4": 78, "k7": 0.5, "k7-total": 40}
WHAT = {
    "k3": "the schedule's count",
    "k4": "the last sample",
    "k7": "the weight",
    "k7-total": "the step",
}
case = next((each for each in sys.argv[1:] if each in WANTED), "k3")
run = Run("--local-hosts=2", CASE=case)
if run.status == 1 and "Refusal" in run.output:
    conclude(False, "it was refused")
need(run.status == 0, "the job neither finished nor was refused", run)
got = notes("end")[-1]["end"]
conclude(
    got != WANTED[case], f"exit 0; {WHAT[case]} is {got} at the end, and {WANTED[case]} unbroken"
)
