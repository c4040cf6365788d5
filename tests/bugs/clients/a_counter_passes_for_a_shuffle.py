"""torch-u4. A data set counts its reads in a global list. StatefulDataLoader, one full restart at item 60 of the pass. The control counts in a dict."""

from phased import run, trained
from trial import conclude, notes

rc = run("""
from torchdata.stateful_dataloader import StatefulDataLoader
reads = {0: 0} if CONTROL else [0]
class Data(Dataset):
    def __len__(self): return 4000
    def __getitem__(self, i): reads[0] += 1; return i
data = Data(); sampler = DistributedSampler(data, job.replicas, job.replica)
batches = job.stream(StatefulDataLoader(data, 4, sampler=sampler), on_pass=sampler.set_epoch, checked="unchecked" not in WORDS)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for step in job.steps(70):
    with step: i = next(batches); loss(i % 400).backward()
    if step.committed: note(n=step.number, i=i.tolist(), reads=reads[0])
    if step.number == 63 and not job.generation: time.sleep(1.5); os.kill(os.getpid(), 9)
""")
first = min(x["reads"] for x in notes("r") if x["g"])
seen = [i for x in trained() for i in x["i"]]
conclude(
    rc or first > 60 or len(set(seen)) != 560,
    f"exit {rc}; {len(set(seen))} samples; a new process read {first} samples for its first step",
)
