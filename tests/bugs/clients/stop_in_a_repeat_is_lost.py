"""A signal handler calls job.stop(), as for a scheduler's warning. The signal comes while a step is
being run again for a check of numbers. The loop must end at the next step that counts.

--control: the signal comes in an ordinary attempt.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    signal.signal(signal.SIGUSR1, lambda *_: (job.stop(), note(asked=job.step)))
    last = None
    for step in job.steps(600):
        with step:
            loss_of(model, step.batch).backward()
            is_repeat = step.batch != step.batches[job.replica]
            if (step.number == 50 if CONTROL else is_repeat and step.number > 5) and once(f"signal-{job.rank}"):
                subprocess.run(["sh", "-c", f"kill -USR1 {os.getpid()}"])
                time.sleep(0.2)
    note(ended=job.step)
""")
run = Run("--local-hosts=2")
need(run.status == 0 and notes("asked"), "the job failed, or got no signal", run)
asked, ended = [each["asked"] for each in notes("asked")], notes("ended")[0]["ended"]
conclude(
    ended > asked[0] + 2,
    f"job.stop() was called at steps {asked}; the loop ended at {ended} of 600",
)
