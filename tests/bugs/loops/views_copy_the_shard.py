"""No fault. A loader gives slices of a shard of tokens that it holds in memory, as nanoGPT's does.

The shard is 160 MB, a batch is 1 kB, and a step has 8 microbatches. --control: the loader clones
each slice. It needs about 4 GB of memory while the bug is there.
"""

from trial import Run, conclude, need, notes, script

script("""
    import resource
    job = firstfault.torch.join("checkpoints")
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(64, 16), nn.Linear(16, 64))

    class Tokens:
        def __init__(self):
            self.tokens, self.at = torch.randint(64, (20_000_000,)), 128 * job.replica
        def state_dict(self):
            return {"at": self.at}
        def load_state_dict(self, state):
            self.at = state["at"]
        def __next__(self):
            piece = self.tokens[self.at : self.at + 129]
            piece = piece.clone() if CONTROL else piece
            self.at += 128 * 2
            return piece[:-1].view(4, 32), piece[1:].view(4, 32)

    def peak_mb():
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024

    batches = job.stream(Tokens())
    job.track(model, torch.optim.AdamW(model.parameters()), own=[batches])
    before = peak_mb()
    for step in job.steps(6):
        began = time.monotonic()
        with step:
            for _ in range(8):
                x, y = next(batches)
                (nn.functional.cross_entropy(model(x).flatten(0, 1), y.flatten()) / 8).backward()
    note(grown=peak_mb() - before, step_s=round(time.monotonic() - began, 3))
""")
run = Run("--local-hosts=2")
need(run.status == 0 and len(notes("grown")) == 2, "the job did not finish", run)
grown, step_s = (max(each[key] for each in notes("grown")) for key in ("grown", "step_s"))
conclude(
    grown > 400, f"a rank grew by {grown} MB for 8 kB of batches a step; a step took {step_s} s"
)
