"""clients-t12. `enumerate(progress(job.phases(...)))`, where progress is a generator as tqdm's __iter__ is. One full restart. The control has no progress bar."""

from phased import output, run
from trial import FOLDER, conclude

rc = run("""
def progress(items):
    for each in items: print("next stage"); yield each
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for k, total in enumerate((iter if CONTROL else progress)(job.phases([10, 20, 40]))):
    for step in job.steps(total):
        with step: loss(sampler[step.batch]).backward()
        if step.committed and job.step == 33: kill(0, 1)
    job.write(f"stage-{k}.txt", lambda f: f.write(b"%d" % job.step))
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
got = {p.name: p.read_text() for p in sorted(FOLDER.glob("stage-*"))}
conclude([*got.values()] != ["10", "20", "40"], f"exit 0; the exports are of steps {got}")
