"""A stream's loader refills one buffer for each item, and a step has four microbatches.

Replica 1 is killed once. The survivor must train on each of its items once. --control: no kill.
"""

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()

    class Loader:  # as one that stages its batches in pinned or device memory
        def __iter__(self):
            buffer = torch.empty(1, dtype=torch.int64)
            for number in range(job.replica, 100_000, 2):
                yield buffer.fill_(number)

    batches = job.stream(Loader())
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(200):
        with step:
            read = []
            for _ in range(4):
                read.append(int(next(batches)))  # it is used up before the next is read
                (loss_of(model, read[-1]) / 4).backward()
            time.sleep(0.1)
            if not CONTROL and job.replica == 1 and step.number == 10 and once("kill"):
                kill()
        if step.committed and job.replica in step.members:
            note(read=read, replica=job.replica, step=step.number)
""")
run = Run("--local-hosts=2", "--spares=1")
need(run.status == 0, "the job did not finish", run)
need(CONTROL or run.said("Plan:"), "no plan", run)
rows = [each for each in notes("read") if each["replica"] == 0]
read = [number for each in rows for number in each["read"]]
lost = set(range(0, 2 * len(read), 2)) - set(read)
odd = next((each for each in rows if len(set(each["read"])) < 4), None)
conclude(
    lost,
    f"exit 0; the survivor lost {len(lost)} of {len(read)} items; first odd step: {odd}; "
    f"unverified: {bool(run.said('unverified'))}",
)
