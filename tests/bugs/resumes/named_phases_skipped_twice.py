"""A script resumes as plain ones do, with `job.phases(TASKS[counts.done:])`, and its tasks have names.

After a stop, the rerun skips the task that the job is in, and trains the next in its place. `last`: it trains nothing, and exits 0.
--control: the tasks are numbers, and the rerun is refused.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    TASKS = [1, 2, 3] if CONTROL else ["pretrain", "instruct", "align"]
    job = firstfault.torch.join("checkpoints")
    model, counts = build(), firstfault.torch.Counts(done=0)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), counts)
    for task in job.phases(TASKS[counts.done :]):
        for step in job.steps(20 * (1 + TASKS.index(task))):
            with step:
                loss_of(model, step.batch, TASKS.index(task)).backward()
            if step.committed and job.leads:
                note(task=task)
                if step.number == int(os.environ["AT"]) and once("stop"):
                    ask("stop")
                    time.sleep(6)
        counts.done += 1
""")
at = 45 if "last" in WORDS else 25
first = Run("--local-hosts=2", AT=at)
need(first.status == 0 and at < len(notes("task")) < at + 15, "the job did not stop in time", first)
run = Run("--local-hosts=2", AT=at, port=100)
need(run.status == 0 or run.said("other items"), "the rerun failed otherwise", run)
tasks = [each["task"] for each in notes("task")]
steps = {each: tasks.count(each) for each in tasks}
conclude(run.status == 0 and [*steps.values()] != [20] * 3, f"exit {run.status}; steps: {steps}")
