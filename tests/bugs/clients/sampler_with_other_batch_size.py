"""`job.sampler(data, GLOBAL_BATCH // job.replicas)`: one pass of 40 steps, stopped by an operator
and run again with another number of replicas. Each sample must be used once, or the rerun refused.

It goes from 3 replicas to 2; with the word `grow`, from 2 to 3. --control: the number stays.
"""

from collections import Counter

from trial import CONTROL, WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    data = torch.randn(960, 8)
    sampler = job.sampler(data, batch_size=24 // job.replicas)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(40):
        with step:
            x = data[indices := sampler[step.batch]]
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
            if os.environ["RUN"] == "1" and step.number >= 16:
                once("stop") and ask("stop")
                time.sleep(1)
        if step.committed and job.replica in step.members:
            note(used=indices, step=step.number)
""")
before, after = (2, 3) if "grow" in WORDS else (3, 2)
first = Run(f"--local-hosts={before}")
need(first.status == 0, "the first run failed", first)
at = 1 + max(each["step"] for each in notes("used"))
need(at < 40, "it was not stopped", first)
run = Run(f"--local-hosts={before if CONTROL else after}")
if run.status == 1 and run.said("RefusalError"):
    conclude(False, run.said("RefusalError"))
need(run.status == 0, "the rerun failed", run)
used = Counter(index for each in notes("used") for index in each["used"])
lost, twice = 960 - len(used), sum(count > 1 for count in used.values())
conclude(
    lost or twice,
    f"exit 0; stopped at step {at}; of 960 samples {lost} never used, {twice} used twice",
)
