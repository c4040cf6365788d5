"""A temperature is worked out from job.step: before the loop, and after each committed step.

Replica 1 is suspended once for 3 s. No host may be named, and no process restarted.
rng: instead, noise from the script's own generator begins after a warm-up of 3 steps.
on_load: that renews it too. kill: a kill in place of the suspension.
--control: no suspension.
"""

from trial import WORDS, Run, conclude, script

script("""
    import random
    job = firstfault.torch.join("checkpoints")
    model, counts, rng = build(), firstfault.torch.Counts(whole=0), random.Random()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), counts, on_load=lambda: os.environ["KIND"] == "on_load" and globals().update(temperature=1 + 0.99**job.step), ignore=["rng"])
    temperature = 1 + 0.99**job.step
    for step in job.steps(600):
        with step:
            if (job.replica, step.number) == (1, 8) and not CONTROL and once("freeze"):
                kill() if os.environ["KIND"] == "kill" else freeze(3)
            if os.environ["KIND"] == "rng":
                temperature = 1 + rng.random() * (step.number > 3)
            loss_of(lambda x: model(x) / temperature, step.batch).backward()
            time.sleep(0.1)
        if step.committed:
            temperature = 1 + 0.99**job.step
            counts.whole += len(step.members) == job.replicas
            if counts.whole >= 20:
                job.stop()
""")
kind, hosts = [*WORDS, *["annealed", "2"][len(WORDS) :]]
run = Run(f"--local-hosts={hosts}", KIND=kind, limit_s=90)
told = [
    line[:250] for line in run.output.splitlines() if "firstfault" in line[:25] or "Error" in line
]
print("\n".join(told[1:40]))
conclude(run.status != 0 or run.said("Plan:"), f"exit {run.status}; {run.said('Plan:')}")
