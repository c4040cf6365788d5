"""A hand-written schedule works the rate and a clipping limit out from step.number, into the script's dict.

The job is restarted at step 13. `loss`: the dict holds a loss's weight. --control: no restart.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    settings, KEY = {"progress": 0.0, "clip": 1.0, "weight": 1.0}, os.environ["KEY"]

    class Schedule:
        def __init__(self, optimizer, settings):
            self.optimizer, self.settings = optimizer, settings

        def set(self, number):
            self.optimizer.param_groups[0]["lr"] = 0.01 * (1 - number / 30)
            self.settings["progress"] = number / 30
            self.settings[KEY] = 0.1 if number >= 20 else 1.0

    schedule = Schedule(optimizer, settings)
    job.track(model, optimizer)
    for step in job.steps(30, manual=True):
        with step:
            schedule.set(step.number)
            (loss_of(model, step.batch) * settings["weight"]).backward()
            restart_once(job, step, 13)
            step.reduce()
            nn.utils.clip_grad_norm_(model.parameters(), settings["clip"])
            optimizer.step()
            optimizer.zero_grad()
        if step.committed and job.leads:
            note(step=step.number, value=settings[KEY])
""")
run = Run("--local-hosts=2", KEY="weight" if "loss" in WORDS else "clip")
need(run.status == 0, "the job did not finish", run)
wrong = [each["step"] for each in notes("value") if each["step"] >= 20 and each["value"] != 0.1]
conclude(wrong, f"exit 0; steps that used 1.0 in place of 0.1: {wrong}")
