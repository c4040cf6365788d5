"""torch-s8. Replicas seed `random` alike, and a stream shuffles by it and takes its share. Each block seeds its augmentation by step.batch.
The stream is first read in a second phase (word `first`: in the only one). Control: no seed in the block."""

from phased import run, trained
from trial import WORDS, conclude

if "first" not in WORDS:
    WORDS.append("later")
S = """
random.seed(1)
class Rows(IterableDataset):
    def __iter__(self):
        rows = list(range(40)); random.shuffle(rows); return iter(rows[job.replica::job.replicas])
stream = job.stream(DataLoader(Rows(), 2)); opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[stream])
for phase in job.phases([0, 1] if "later" in WORDS else [1]):
    for step in job.steps(job.step + 10):
        with step:
            if not CONTROL: random.seed(step.batch)
            rows = next(stream) if phase else torch.tensor([step.batch]); loss(rows).backward()
        if step.committed and phase: note(n=step.number, rows=rows.tolist())
"""
assert run(S) == 0
conclude(
    (n := len({r for x in trained() for r in x["rows"]})) != 40,
    f"exit 0; one pass trained on {n} of 40 rows",
)
