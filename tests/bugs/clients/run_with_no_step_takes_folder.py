"""Beside a live run, the same script is run with no further steps, to evaluate the latest
checkpoint. It trains no step, so it must not take the folder over.

--control: the second run leaves its empty loop out.
"""

from trial import FOLDER, Run, conclude, need, notes, script

script("""
    run = os.environ["RUN"]
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    note(began=job.step)
    if run == "2":
        time.sleep(8)  # it evaluates
    if run == "1" or (run == "2" and not CONTROL):
        for step in job.steps(100_000 if run == "1" else job.step):
            with step:
                loss_of(model, step.batch).backward()
                time.sleep(0.1)
            if step.committed:
                note(trained=job.step)
                if os.path.exists("enough"):
                    job.stop()
""")
live = Run("--local-hosts=2", wait=False)
need(
    live.wait(90, until=lambda: any(each["trained"] > 15 for each in notes("trained"))),
    "no training",
    live,
)
second = Run("--local-hosts=1", port=40)
need(
    second.status is not None and not second.notes("trained"),
    "the second run hung or trained",
    second,
)
(FOLDER / "enough").touch()
live.wait(90)
need(live.status is not None, "the live run hung", live)
latest = max(
    int(each.parent.name[5:]) for each in FOLDER.glob("checkpoints/lineage-0/step-*/shard-0")
)
third = Run("--local-hosts=1", port=80)
need(third.notes("began"), "the third run failed", third)
began = third.notes("began")[0]["began"]
conclude(
    live.status != 0 or began != latest,
    f"the second run trained no step and exited {second.status}; the live run exited {live.status} "
    f"({live.said('taken over')[-130:]}); it had saved step {latest}; the next run resumes at {began}",
)
