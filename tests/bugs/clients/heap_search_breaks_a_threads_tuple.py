"""torch-u1. A stream over an iterable data set that reads ahead in a thread pool. A sample is `tuple(read(c) for c in columns)`, and a read takes 20 ms. No fault.
The control builds it as tuple([...]). Word `count`: errors are only counted, by step."""

from phased import run
from trial import conclude, notes

rc = run("""
from concurrent.futures import ThreadPoolExecutor
from collections import deque
def read(column, i): time.sleep(.02); return column[i]
def sample(i):
    try: return tuple([read(c, i) for c in (X, Y)]) if CONTROL else tuple(read(c, i) for c in (X, Y))
    except SystemError:
        note(at=job.step)
        if not WORDS: raise
        return X[i], Y[i]
class Remote(IterableDataset):
    def __iter__(self):
        with ThreadPoolExecutor(4) as pool:
            ahead = deque()
            for i in range(job.replica, 400, job.replicas):
                ahead.append(pool.submit(sample, i))
                if len(ahead) > 16: yield ahead.popleft().result()
batches = job.stream(DataLoader(Remote(), 4))
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches]); note(ok=1)
for epoch in job.phases(range(3)):
    for step in job.steps(10 * epoch + 10):
        with step:
            x, y = next(batches); F.mse_loss(model(x), y).backward()
""")
at = [x["at"] for x in notes("r") if "at" in x]
conclude(
    rc or at,
    f"exit {rc}; processes {sum('ok' in x for x in notes('r'))}; SystemError at steps {at}",
)
