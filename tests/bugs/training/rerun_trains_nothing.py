"""A rerun with a total that an earlier run left early trains nothing, exports nothing, and exits 0.

steps(100) is left at step 20. A rerun with steps(200) is left at step 40. A third has steps(100).
--control: the third has steps(101).
"""

from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            loss_of(model, step.batch).backward()
        if job.step == int(os.environ["LEAVE"]):  # as at a time limit, or an operator's stop
            sys.exit(0)
    job.write("model.pt", lambda file: torch.save(model.state_dict(), file))
    note(end=job.step)
""")
for total, leave in ((100, 20), (200, 40), (100 + CONTROL, -1)):
    run = Run("--local-hosts=2", TOTAL=total, LEAVE=leave)
    need(run.status == 0, "a run failed", run)
end, is_there = run.notes("end")[0]["end"], (FOLDER / "model.pt").exists()
conclude(
    end != total, f"steps({total}) ended at step {end} with exit 0; model.pt exists: {is_there}"
)
