"""K69. The lead hangs in `job.write` between two loops. The time-out is 10 s, and nobody is named.

--control: it hangs in the line before.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))

    def hang(file=None):
        if job.replica == 0 and once("hang"):
            note(hung=True)
            time.sleep(3600)

    for total in job.phases([5, 10]):
        for step in job.steps(total):
            with step:
                loss_of(model, step.batch).backward()
        CONTROL and hang()
        job.write("model.pt", hang)
""")
run = Run("--local-hosts=2", "--spares=1", "--collective-timeout=10", wait=False)
need(run.wait(90, lambda: notes("hung")), "it never came to the hang", run)
run.wait(65, lambda: "Verdict" in run.output)
conclude("Verdict" not in run.output, "within 65 s of the hang, is there a verdict?")
