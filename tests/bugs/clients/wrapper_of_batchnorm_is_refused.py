"""clients-t19. A tracked object that is no module holds the model's BatchNorm (a Trainer with state_dict)."""

from phased import run
from trial import conclude

rc = run("""
model = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Tanh(), nn.Linear(16, 1))
class Learner:
    def __init__(s): s.model, s.epoch = model, 0
    def state_dict(s): return dict(model=s.model.state_dict(), epoch=s.epoch)
    def load_state_dict(s, d): s.model.load_state_dict(d["model"]); s.epoch = d["epoch"]
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt, *[] if CONTROL else [Learner()])
for step in job.steps(20):
    with step: loss(sampler[step.batch]).backward()
""")
conclude(rc, f"exit {rc}")
