"""Each phase's total comes from a plain counter, `total += 20`. Usage: FAULT, `restart` or `kill`.

The fault comes at step 50 of 100. The job must train 100 steps, or be refused before the fault.
--control: no fault.
"""

from trial import WORDS, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    model, total = build(), 0
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for epoch in job.phases(range(5)):
        total += 20
        for step in job.steps(total):
            with step:
                loss_of(model, step.batch).backward()
                if os.environ["FAULT"] == "restart":
                    restart_once(job, step, 50)
                elif job.replica == 1 and step.number == 50 and not CONTROL and once("kill"):
                    kill()
        job.write(f"epoch-{epoch}.txt", lambda file: file.write(b"%d" % job.step))
    note(steps=job.step)
""")
run = Run("--local-hosts=2", "--spares=1", FAULT=WORDS[0])
need(run.status is not None, "the job did not end", run)
exports = [int(each.read_text()) for each in sorted(run.logs.parent.glob("epoch-*.txt"))]
if run.status == 1 and run.said("RefusalError"):
    conclude(
        len(exports) > 1, f"exit 1 with exports of steps {exports}: {run.said('RefusalError')}"
    )
conclude(
    exports != [20, 40, 60, 80, 100]
    or run.output.count("Verdict: attributed") > (WORDS[0] == "kill"),
    f"exit {run.status}; the epochs' exports are of steps {exports}; "
    f"{run.output.count('Verdict: attributed')} verdicts name a host; {run.said('Verdict')}",
)
