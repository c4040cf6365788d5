"""clients-t2. A short warm-up phase and a long main one, with `total += n`. The job is run again from a checkpoint in the main phase.
The control works each total out from its item."""

from phased import output, run
from trial import CONTROL, conclude, notes

S = """
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
total = 0
for n, end in job.phases([(15, 15), (60, 75), (60, 135)]):
    total += n
    for step in job.steps(%s):
        with step: loss(sampler[step.batch]).backward()
        if step.committed and job.step == 33 and RUN == 0: time.sleep(1.5); os.kill(os.getpid(), 9)
    if job.leads: note(end=job.step)
""" % ("end" if CONTROL else "total")
assert run(S, 0, flags=["--max-restarts=0"]) != 0
rc = run(S, 1)
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ends = [x["end"] for x in notes("r")]
conclude(ends != [15, 75, 135], f"exit 0; the phases ended at {ends}, for [15, 75, 135]")
