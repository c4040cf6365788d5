"""A stream draws random rows, as nanoGPT does, and each block begins with torch.manual_seed(step.batch).

In plain PyTorch the replicas read other rows. Here they must too, or be refused. No fault.
`loader`: a DataLoader with shuffle=True. --control: the script also seeds by job.replica at its top.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = nn.Sequential(nn.Dropout(0.1), build())  # which seeds with 0
    rows = torch.randn(10_000, 8)
    if CONTROL:
        torch.manual_seed(job.replica)

    class Rows:
        def __iter__(self):
            for _ in range(1000):
                yield torch.randint(len(rows), (16,))

    loader = torch.utils.data.DataLoader(range(len(rows)), 16, shuffle=True)
    batches = job.stream(loader if os.environ["LOADER"] == "1" else Rows())
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(30):
        with step:
            torch.manual_seed(step.batch)
            x = rows[numbers := next(batches)]
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
        if step.committed:
            note(rows=numbers.tolist())
""")
run = Run("--local-hosts=2", LOADER=int("loader" in WORDS))
if run.status and run.said("the same data"):
    conclude(False, "refused")
need(run.status == 0, "the job did not finish", run)
read = [tuple(each["rows"]) for each in notes("rows")]
conclude(
    len(set(read)) < len(read), f"exit 0; {len(set(read))} different batches among {len(read)}"
)
