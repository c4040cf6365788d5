"""A generator cuts a stream's items of 9 tokens into windows of 4, and keeps the rest in hand.

Replica 1 is killed. Each token must count once. --control: items of 8 tokens, and no kill.
"""

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    size = int(os.environ["SIZE"])
    model, documents = build(), job.stream([list(range(n, n + size)) for n in range(0, 90_000, size)])

    def windows():
        held = []
        while True:
            held += next(documents)
            whole = len(held) // 4 * 4
            yield held[:whole]
            del held[:whole]

    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[documents])
    packed = windows()
    for step in job.steps(5000):
        with step:
            tokens = next(packed)
            loss_of(model, 2 * sum(tokens) + job.replica).backward()
            time.sleep(0.05)
            if job.replica == 1 and step.number == 11 and not CONTROL and once("kill"):
                kill()
        if step.committed and job.replica == 1 and 1 in step.members:
            note(tokens=tokens, new=job.generation)
            if sum(1 for _ in open("notes")) >= 20:
                job.stop()
""")
run = Run("--local-hosts=2", "--spares=1", SIZE=8 if CONTROL else 9)
if run.status == 1 and run.said("RefusalError"):
    conclude(False, "refused: " + run.said("RefusalError"))
need(run.status == 0 and (CONTROL or notes("tokens")[-1]["new"]), "no replacement, or no end", run)
read = [token for each in notes("tokens") for token in each["tokens"]]
lost, twice = (
    sorted(set(range(max(read))) - set(read)),
    sorted({t for t in read if read.count(t) > 1}),
)
told = "unverified" if run.said("unverified") else "no warning"
conclude(lost or twice, f"exit 0, {told}; tokens lost: {lost}; used twice: {twice}")
