"""A small elastic script. It takes STEPS steps, and runs AFTER at its end."""

SCRIPT = """
import os, shutil, time, torch, firstfault.torch
open("pid-" + os.environ["RANK"], "w").write(str(os.getpid()))
open("starts", "a").write(os.environ["RANK"])
#BEFORE
job = firstfault.torch.join(checkpoints=os.path.abspath("checkpoints"))
torch.manual_seed(0)
model = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
data = torch.randn(256, 4)
sampler = job.sampler(data, batch_size=4)
job.track(model, optimizer)
for step in job.steps(STEPS):
    with step:
        model(data[list(sampler[step.batch])]).square().mean().backward()
        time.sleep(0.1)
    open("steps-" + os.environ["RANK"], "a").write(".")
#AFTER
"""


def script(steps, after="", before=""):
    return SCRIPT.replace("STEPS", str(steps)).replace("#AFTER", after).replace("#BEFORE", before)
