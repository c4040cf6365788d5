"""NCCL's self-test may take 120 s, but after 50 s the coordinators blame all its sound hosts.

Shown on a stand-in. The self-test's child starts 65 s late, as from a cold file system, and then
passes. --short gives the job a time-out of 60 s, at which it is restarted in mid-test.

--control starts the child at once.
"""

import sys

from lab import CONTROL, Job, end

SCRIPT = """
import sys
from unittest.mock import patch
from firstfault.torch.transport import nccl, proof, world

child = f"import time; open('tests', 'a').write('x'); time.sleep({os.environ['LATE_S']})\\n"
if os.environ["ROUTE"] != "real":
    nccl.is_available = lambda: True  # but for a replica's own world
    world.World._form = patch.object(nccl, "is_available", lambda: False)(world.World._form)
    child += f"import sys; sys.path.insert(0, '{os.environ['REPO']}/tests/pytorch')\\n"
    child += "import stand_in_nccl as it; it.install(setattr, lambda _, own=it.Stream(): own)\\n"
proof.COMMAND = sys.executable, "-c", child + "from firstfault.torch.transport import proof; proof.main()"

job, model = firstfault.torch.join("checkpoints"), build()
job.track(model, torch.optim.SGD(model.parameters(), lr=0.01))
for step in job.steps(10):
    with step:
        loss_of(model, step.batch).backward()
note(trained=job.step)
"""

flags = "--local-hosts=2 --spares=2" + " --collective-timeout=60" * ("--short" in sys.argv)
job = Job(SCRIPT, flags, limit_s=240, LATE_S=0 if CONTROL else 65)
tests = len((job.folder / "tests").read_text()) // 2
if blamed := job.said("Verdict: (ambiguous|attributed)"):
    restarts = len(job.said("Plan: .*restart"))
    end(
        True,
        f"{tests} self-tests, {restarts} restarts, {len(job.notes)} ranks finished; {blamed[0]}",
    )
if job.status != 0:
    raise RuntimeError(f"the job ended with {job.status}, for another cause")
end(False, "the self-test passed, and no host was named")
