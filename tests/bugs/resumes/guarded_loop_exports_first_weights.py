"""A script loads pretrained weights after `track`, and has `if job.step < TOTAL:` around its only loop.

A rank is killed in the last evaluation. The restarted job exports the pretrained weights, and exits 0.
--control: no `if`, and the same kill.
"""

import torch
from trial import FOLDER, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    model.load_state_dict(build().state_dict())  # pretrained
    if job.step < 20 or CONTROL:
        for step in job.steps(20):
            with step:
                loss_of(model, step.batch).backward()
    note(bias=model[2].bias.item())
    if job.generation == 0:
        time.sleep(2)
        kill() if job.rank == 1 else time.sleep(30)
    job.write("model.pt", lambda file: torch.save(model.state_dict(), file))
""")
run = Run("--local-hosts=2")
need(run.status == 0 and run.said("full restart"), "the job did not restart and finish", run)
trained, exported = notes("bias")[0]["bias"], torch.load(FOLDER / "model.pt")["2.bias"].item()
conclude(
    trained != exported, f"exit 0; a bias was trained to {trained}, and exported as {exported}"
)
