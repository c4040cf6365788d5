"""clients-t14. The phases are a generator that ends with the step budget. A rank is killed in the lines after the last loop. The control's are a range."""

from phased import output, run
from trial import FOLDER, conclude

rc = run("""
import itertools
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); counts = Counts(evaluated=[]); job.track(model, opt, counts)
def epochs():
    n = 0
    while job.step < 30: yield n; n += 1
for epoch in job.phases(range(3) if CONTROL else epochs()):
    for step in job.steps(10 * (epoch + 1)):
        with step: loss(sampler[step.batch]).backward()
    if epoch == 2 and not job.generation: time.sleep(1.5); os.kill(os.getpid(), 9)
    counts.evaluated.append(epoch)
job.write("result", lambda f: f.write(repr(counts.evaluated).encode()))
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
got = (FOLDER / "result").read_text() if (FOLDER / "result").exists() else None
conclude(got != "[0, 1, 2]", f"exit 0; the export has the evaluations of epochs {got}")
