"""Each phase trains 10 steps from `done`, which the loop keeps as step.number + 1. The rank is killed in phase 2.

plain: phases of 5 and 15 steps are added up, and the last runs to a plain total of 30.
Each is refused before it trains to another total, and the mended script must end at step 30.
--control: no kill.
"""

from trial import WORDS, Run, conclude, script

script(
    """
    job = firstfault.torch.join("checkpoints", checkpoint_steps=4)
    model, done, added = build(), 0, 0
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for name, length in job.phases([("warm-up", 5), ("main", 15), ("until", 30)]):
        added += length
        plain = length if name == "until" else added
        total = plain if os.environ["KIND"] == "plain" else done + 10
        if os.environ["RUN"] == "2":
            added, total = 0, job.step + 10 if name in "abc" else {5: 5, 15: 20, 30: 30}[length]
        for step in job.steps(total):
            with step:
                if step.number == 15 and not CONTROL and once("kill"):
                    time.sleep(2)
                    kill()
                loss_of(model, step.batch).backward()
            if step.committed:
                done = step.number + 1
    note(steps=int(job.step))
""".replace(
        '[("warm-up", 5), ("main", 15), ("until", 30)]',
        '[("warm-up", 5), ("main", 15), ("until", 30)]' if WORDS else 'zip("abc", range(3))',
    )
)
run = Run("--local-hosts=1", KIND="".join(WORDS))
if run.status == 1 and run.said("job.step + length") and not run.notes("steps"):
    run = Run("--local-hosts=1", port=40, KIND="".join(WORDS))
steps = [each["steps"] for each in run.notes("steps")]
conclude(
    run.status or steps != [30],
    f"exit {run.status}; {steps} of 30 steps {run.said('a new process has asked')}",
)
