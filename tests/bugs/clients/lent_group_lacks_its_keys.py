"""torch-s7. Phase 1 adds a group; a fault in phase 2. Words: none (each phase opens by reading g["scale"]; a full restart),
sched (a scheduler that the script extends; one kill). Control: no kill."""

from phased import output, run
from trial import FOLDER, conclude, notes

S = """
opt = torch.optim.SGD([{"params": model[2].parameters(), "scale": 1.}], .02); sampler = job.sampler(400, 8)
sch = WORDS and torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(opt, 100); job.track(model, opt, *[sch] * ("sched" in WORDS))
for epoch in job.phases(range(3)):
    if epoch == 1:
        opt.add_param_group({"params": model[0].parameters(), "scale": .1, "initial_lr": .002})
        if WORDS: sch.base_lrs.append(.002)
    if not WORDS:
        for g in opt.param_groups: g["lr"] = .02 * .5 ** epoch * g["scale"]
    for step in job.steps([5, 10, 45][epoch], manual=True):
        with step:
            if step.number == 24: kill(1) if WORDS else kill(0, 1)
            model.zero_grad(); loss(sampler[step.batch]).backward(); step.reduce(); opt.step()
            if WORDS: sch.step()
        pace(step)
note(done=True)
"""
rc = run(S)
done = len(notes("r")) if (FOLDER / "notes").exists() else 0
errors = sorted({l[-90:] for l in output().splitlines() if "Error" in l and "GLHF" not in l})[:2]
conclude(rc or done < 2 or errors, f"exit {rc}; {done} of 2 replicas finished; {errors}")
