"""A full restart loads whatever `start_from` holds by then, and the job goes on as if it were its.

Job B starts from job A's export of step 10, and is to train up to step 90. A exports step 70 to the
same folder, as the manual allows. Before B's first checkpoint, all its ranks are killed. B exits 0,
having trained only steps 71 to 90 on A's later weights. In the control A makes no second export.
"""

import psutil
from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    name = os.environ["NAME"]
    job = firstfault.torch.join(f"saved-{name}", start_from="export" if name == "B" else None)
    model = build()
    optimizer = torch.optim.AdamW(model.parameters())
    job.track(model, optimizer)
    note(began=int(job.step), pid=os.getpid())
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            loss_of(model, step.batch).backward()
        note(step=int(job.step))
        if name == "B" and not job.generation:
            time.sleep(1)
    if name == "A":
        job.export("export")
""")
need(Run("--local-hosts=2", NAME="A", TOTAL=10).status == 0, "A failed")
run = Run("--local-hosts=2", NAME="B", TOTAL=90, wait=False)
need(run.until(lambda: run.last("step") > 12), "B does not train", run)
need(CONTROL or Run("--local-hosts=2", NAME="A", TOTAL=70).status == 0, "A failed")
need(not any(FOLDER.glob("saved-B/*/step-*")), "B has a checkpoint already", run)
for each in run.notes("pid"):
    psutil.Process(each["pid"]).kill()
run.wait()
print(run.output[-1500:])
if run.is_refused and not CONTROL:
    conclude(False, "the restart was refused")
need(run.status == 0 and len(run.notes("began")) > 2, "B did not restart and finish", run)
began = run.last("began")
conclude(began != 10, f"B began at step 10, was restarted at step {began}, and exited 0")
