"""clients-t5. `sampler[step.number]` in place of `step.batch`, with dropout and replicas seeded apart. Word `plain`: no dropout. The control reads by step.batch."""

from phased import output, run, trained
from trial import conclude

rc = run("""
if not WORDS: model.insert(2, nn.Dropout(.1))
torch.manual_seed(job.replica)
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for step in job.steps(30):
    with step: i = sampler[step.batch if CONTROL else step.number]; loss(i).backward()
    if step.committed: note(n=step.number, ids=i)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ids = [i for x in trained() for i in x["ids"]]
conclude(len(set(ids)) < len(ids), f"exit 0; {len(set(ids))} different samples among {len(ids)}")
