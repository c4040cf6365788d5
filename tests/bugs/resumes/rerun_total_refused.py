"""A rerun gives its second phase another total, written as a plain number. That total must stand.

`shorter`: 10 and 30, cut off at 17, become 10 and 20 (--control: 21).
`longer`: 10 and 30, finished, become 10 and 50 (--control: 51); the script seeds by job.step.
`ignored`: as `longer`, to 45, and the script evaluates every 20 steps (--control: every 19).
"""

from trial import CONTROL, FOLDER, WORDS, Run, conclude, need, script

how = WORDS[0]
script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    model, how = build(), os.environ["HOW"]
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for name, total in job.phases([("warm", 10), ("main", int(os.environ["TOTAL"]))]):
        if how == "longer":
            torch.manual_seed(1234 + job.step)
        if how == "ignored":
            next_evaluation = job.step + (19 if CONTROL else 20)
        for step in job.steps(total):
            with step:
                loss_of(model, step.batch).backward()
                if how == "shorter" and os.environ["RUN"] == "1" and step.number == 17:
                    time.sleep(1.5)
                    ask("power")
                    time.sleep(30)
    note(end=job.step)
""")
first = Run("--local-hosts=2", HOW=how, TOTAL=30)
need(first.status == (None if how == "shorter" else 0), "the first run", first)
(FOLDER / "ask-power").unlink(missing_ok=True)
total = {"shorter": 20 + CONTROL, "longer": 50 + CONTROL, "ignored": 45}[how]
run = Run("--local-hosts=2", port=40, HOW=how, TOTAL=total)
need(run.status == 0 or run.said("RefusalError"), "the rerun failed otherwise", run)
ends = {each["end"] for each in run.notes("end")}
conclude(
    ends != {total}, f"asked for {total}: exit {run.status} at {ends} {run.said('RefusalError')}"
)
