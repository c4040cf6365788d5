"""K8. `raise SystemExit(0)` between two steps saves no checkpoint.

All leave so after step 27, with a checkpoint every 10. --exit: by `exit()`. --control: by sys.exit(0).
"""

import sys

from trial import FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(100):
        with step:
            loss_of(model, step.batch).backward()
        if job.step == 27:
            note(left=True)
            if CONTROL:
                sys.exit(0)
            if os.environ["EXIT"] == "True":
                exit()
            raise SystemExit(0)
""")
run = Run("--local-hosts=2", "--max-restarts=0", EXIT="--exit" in sys.argv)
need(run.notes("left") and run.status is not None, "the job did not end", run)
saved = max(int(each.name[5:]) for each in FOLDER.glob("checkpoints/*/step-*"))
conclude(
    saved != 27,
    f"run exited {run.status}; all left after step 27, and the last checkpoint is {saved}",
)
