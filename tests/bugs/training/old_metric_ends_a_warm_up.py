"""training-f9, T1 and B4. A manual loop stops early by a tracked count of scores that were no better, in its block
and after `reduce()`. The job is stopped and run again, and then one process is killed. Each replacement counts the
last score once more in its warm-up, runs out of patience, and leaves the loop, so that replica never returns.

--control: nothing is killed.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model, counts = build(), firstfault.torch.Counts(best=math.inf, worse=0)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer, counts)
    is_a_rerun = os.environ["RUN"] == "2"
    for step in job.steps(600 if is_a_rerun else 20, manual=True):
        with step:
            loss_of(model, step.batch).backward()
            time.sleep(0.05)
            if job.replica == 1 and step.number == 25 and not CONTROL and once("kill"):
                kill()
            step.reduce()
            optimizer.step()
            optimizer.zero_grad()
            if (score := step.shared.get("validation")) is not None:
                counts.worse = 0 if score < counts.best else counts.worse + 1
                counts.best = min(score, counts.best)
                if counts.worse >= 3:
                    note(left=step.number)
                    break
        if step.committed:
            if job.step in (5, 10, 15):
                job.share(validation=1.0)
            if job.replica == 1 and step.number > 30:
                note(step=step.number)
""")
first = Run("--local-hosts=2")
need(first.status == 0 and not notes("left"), "the first run did not finish", first)
run = Run("--local-hosts=2", "--spares=1", wait=False)
run.wait(120, until=lambda: notes("step") or len(notes("left")) > 1)
need(notes("step") or notes("left"), "no replacement came to the loop", run)
conclude(notes("left"), f"{len(notes('left'))} replacements left the loop in their warm-ups")
