"""A map-style data set draws each sample from its own generator, as random crops of a corpus are, in a persistent worker.

After a full restart in a later pass, the stream gives the first passes' samples again, unnoticed.
`cursor`: no workers, and the data set reads on from its own cursor. --control: no restart.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    import numpy
    from torch.utils.data import DataLoader, Dataset
    WORKERS = int(os.environ["WORKERS"])

    class Crops(Dataset):
        def __init__(self, seed):
            self.rng, self.cursor = numpy.random.default_rng(seed), seed * 10**6

        def __len__(self):
            return 16

        def __getitem__(self, _):
            self.cursor += 1
            return int(self.rng.integers(10**12)) if WORKERS else self.cursor

    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    batches = job.stream(DataLoader(Crops(job.replica), 4, num_workers=WORKERS, persistent_workers=bool(WORKERS)))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(60):
        with step:
            loss_of(model, int((keys := next(batches))[0])).backward()
            restart_once(job, step, 33)
        if step.committed:
            note(keys=keys.tolist(), at=[step.number, job.replica])
""")
run = Run("--local-hosts=2", WORKERS=int("cursor" not in WORDS))
need(run.status == 0 or run.said("not those that the job"), "the job failed otherwise", run)
keys = [key for each in {tuple(n["at"]): n["keys"] for n in notes("keys")}.values() for key in each]
conclude(
    len(keys) != len(set(keys)),
    f"exit {run.status}; {len(keys)} samples, {len(set(keys))} distinct",
)
