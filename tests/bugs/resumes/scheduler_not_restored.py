"""A hand-written scheduler cuts the rate after 20 steps. The job is restarted at step 13, and it cuts it at 30.

`freeze`: the script calls gc.freeze() before its loop, as large jobs do. `deque`, `tensor`: its count is in one of those.
--control: a plain count, and no gc.freeze().
"""

from trial import WORDS, Run, conclude, need, notes, script

script(
    """
    import collections, gc
    KIND = "" if CONTROL else os.environ["KIND"]
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)

    class Decay:
        def __init__(self, optimizer):
            self.optimizer, self.recent = optimizer, collections.deque(maxlen=20)
            self.count = torch.zeros(()) if KIND == "tensor" else 0

        def step(self):
            self.count += 1
            self.recent.append(1.0)
            count = len(self.recent) if KIND == "deque" else self.count
            self.optimizer.param_groups[0]["lr"] = 0.001 if count >= 20 else 0.01

    decay = Decay(optimizer)
    job.track(model, optimizer)
    if KIND == "freeze":
        gc.freeze()
    for step in job.steps(35, manual=True):
        with step:
            loss_of(model, step.batch).backward()
            restart_once(job, step, 13)
            step.reduce()
            optimizer.step()
            optimizer.zero_grad()
            decay.step()
        if step.committed and job.leads:
            note(step=step.number, rate=optimizer.param_groups[0]["lr"])
""".replace("    job = first", "    CONTROL = False  # it is restarted too\n    job = first")
)
run = Run("--local-hosts=2", KIND=(WORDS or ["freeze"])[0])
need(run.status == 0 and run.said("full restart"), "the job did not restart and finish", run)
wrong = [each["step"] for each in notes("rate") if each["step"] >= 19 and each["rate"] != 0.001]
conclude(wrong, f"exit 0; steps that left a rate ten times too high: {wrong}")
