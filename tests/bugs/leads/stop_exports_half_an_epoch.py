"""The script exports model.pt after each epoch. In epoch 2 the weights become NaN, and an operator
stops the job. The last checkpoint is declined, so a replica leads, and the NaN weights of the
unfinished epoch replace the sound export of epoch 1.

--control: the weights stay finite. The same stop leaves the export of epoch 1.
"""

import torch
from trial import FOLDER, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10, keep_checkpoints=2)
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    job.track(model, optimizer)
    for total in job.phases([10, 5000]):
        for step in job.steps(total, manual=True):
            with step:
                diverges = step.number == 55 and not CONTROL
                (loss_of(model, step.batch) * (math.nan if diverges else 1)).backward()
                time.sleep(0.05)
                step.reduce()
                optimizer.step()
                optimizer.zero_grad()
            if step.committed and job.step == 62 and once("stop"):
                ask("stop")
        state = {"step": job.step, "weights": model.state_dict()}
        note(wrote=job.write("model.pt", lambda file: torch.save(state, file)), step=job.step)
""")
run = Run("--local-hosts=2")
need(run.status is not None and any(62 <= n["step"] < 5000 for n in notes("wrote")), "no stop", run)
print(*run.lines("firstfault")[-8:], sep="\n")
export = torch.load(FOLDER / "model.pt")
is_finite = all(each.isfinite().all() for each in export["weights"].values())
kept = sorted(int(each.parent.name[5:]) for each in FOLDER.glob("checkpoints/*/step-*/shard-0"))
conclude(
    not is_finite,
    f"exit {run.status}; model.pt holds step {export['step']}, finite: {is_finite}; checkpoints {kept}",
)
