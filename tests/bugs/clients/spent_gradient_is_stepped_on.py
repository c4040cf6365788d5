"""clients-t3. After an automatic loop, the script freezes the body and fits a new head. The control's loop is manual."""

from phased import run
from trial import conclude, notes

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for step in job.steps(10, manual=CONTROL):
    with step:
        loss(sampler[step.batch]).backward()
        if CONTROL: step.reduce(); opt.step(); opt.zero_grad()
model.requires_grad_(False); before = model[0].weight.clone()
model[2] = nn.Linear(16, 1); probe = torch.optim.Adam(model.parameters(), .01)
for _ in range(50):
    loss(slice(None)).backward(); probe.step(); probe.zero_grad()
note(moved=(model[0].weight - before).abs().max().item())
""")
assert rc == 0
conclude(notes("r")[0]["moved"] > 0, f"the frozen body moved by {notes('r')[0]['moved']}")
