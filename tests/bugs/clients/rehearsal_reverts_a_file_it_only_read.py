"""torch-s5. The script copies its settings by `cp`. The user edits them during the rehearsal. Control: shutil.copy."""

import threading
import time

from phased import run
from trial import FOLDER, conclude

(FOLDER / "config.yaml").write_text("lr: 1")
(FOLDER / "out").mkdir()
S = """
import shutil
shutil.copy("config.yaml", "out") if CONTROL else os.system("cp config.yaml out/")
open('out/began', 'w').close()
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 8); job.track(model, opt)
for step in job.steps(12):
    with step: loss(sampler[step.batch]).backward()
"""


def user():
    while not (FOLDER / "out/began").exists():
        time.sleep(0.1)
    time.sleep(2)
    (FOLDER / "config.yaml").write_text("lr: 2")


threading.Thread(target=user, daemon=True).start()
assert run(S, flags=["--rehearse", "--writable=out"]) == 0
conclude(
    (v := (FOLDER / "config.yaml").read_text()) != "lr: 2",
    f"the user saved 'lr: 2', and the file now has {v!r}",
)
