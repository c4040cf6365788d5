"""clients-t11. An untracked average of the weights with diffusion's usual settings (AdamW at 1e-4, decay 0.9999). One full restart. The control has decay 0.99."""

from phased import output, run
from trial import conclude, notes

rc = run("""
opt = torch.optim.AdamW(model.parameters(), 1e-4); sampler = job.sampler(400, 4); ema = copy.deepcopy(model).requires_grad_(False)
decay = .99 if CONTROL else float(WORDS[0]) if WORDS else .9999
job.track(model, opt); updates = 0
for step in job.steps(30):
    with step: loss(sampler[step.batch]).backward()
    if not step.committed: continue
    with torch.no_grad():
        for e, p in zip(ema.parameters(), model.parameters()): e.mul_(decay).add_(p, alpha=1 - decay)
    updates += 1
    if job.step == 23: kill(0, 1)
job.write("ema.pt", lambda f: torch.save(ema.state_dict(), f)); note(updates=updates)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
conclude(
    notes("updates")[0]["updates"] != 30,
    f"exit 0; the exported average has {notes('updates')[0]['updates']} of 30 steps",
)
