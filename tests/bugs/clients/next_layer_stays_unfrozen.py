"""clients-t15. Gradual unfreezing: each phase opens by unfreezing the next frozen layer. One full restart in phase 2 of 3. The control names the layer by the phase's item.
Words: `rerun` (the job is run again in place of the restart), `groups` (each layer also gets a group)."""

from phased import run, trained
from trial import WORDS, conclude

S = """
layers = [nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 1)]; model = nn.Sequential(*layers); model[:4].requires_grad_(False)
opt = torch.optim.SGD((layers[4] if "groups" in WORDS else model).parameters(), .01); sampler = job.sampler(400, 4); job.track(model, opt)
for k in job.phases(range(3)):
    layer = layers[3 - k] if CONTROL else [l for l in layers if not l.weight.requires_grad][-1]
    layer.requires_grad_(True)
    if "groups" in WORDS: opt.add_param_group(dict(params=layer.parameters()))
    for step in job.steps(20 * (k + 1)):
        with step: loss(sampler[step.batch]).backward()
        if not step.committed: continue
        note(n=step.number, live=sum(l.weight.requires_grad for l in layers))
        if job.step == 33 and not job.generation and not RUN: time.sleep(1.5); os.kill(os.getpid(), 9)
"""
if "rerun" in WORDS:
    assert run(S, 0, flags=["--max-restarts=0"])
rc = run(S, int("rerun" in WORDS))
wrong = sorted({x["n"] for x in trained() if x["live"] != 2 + x["n"] // 20})
conclude(rc or wrong, f"exit {rc}; steps with the wrong layers unfrozen: {wrong}")
