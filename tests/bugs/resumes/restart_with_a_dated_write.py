"""As torch-p3, but the name has the time in it, and the rank is killed once in its last evaluation.

same: no kill, and a rerun with the same total. --control: the name is fixed.
"""

from trial import WORDS, Run, conclude, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    model.load_state_dict({name: each / 2 for name, each in build().state_dict().items()})
    job.write(f"settings-{0 if CONTROL else time.time()}.json", lambda file: file.write(b"{}"))
    for step in job.steps(10):
        with step:
            loss_of(model, step.batch).backward()
        if step.committed:
            note(step=step.number)
    note(bias=model[2].bias.item())
    if not os.environ["KIND"] and once("kill"):
        time.sleep(2)
        kill()
""")
runs = [Run("--local-hosts=1", KIND="".join(WORDS)) for _ in range(1 + len(WORDS))]
steps, run = sum(len(each.notes("step")) for each in runs), runs[-1]
biases = {each["bias"] for one in runs for each in one.notes("bias")}
conclude(
    run.status or steps != 10 or len(biases) > 1,
    f"exit {run.status}; {steps} steps; {biases} {run.said('left out')}",
)
