"""clients-t22. The script unpacks an archive once, and cleans the file in place. It is rehearsed, and then run. The control's archive has no old dates."""

import io
import tarfile
import time

from phased import run
from trial import CONTROL, FOLDER, conclude, notes

with tarfile.open(FOLDER / "data.tar", "w") as tar:
    info = tarfile.TarInfo("data/rows.txt")
    info.size, info.mtime = 4, time.time() + (3600 if CONTROL else -86400)
    tar.addfile(info, io.BytesIO(b"raw\n"))
S = """
import fcntl, tarfile, pathlib
with open("lock", "a") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    if not os.path.exists("data"):
        tarfile.open("data.tar").extractall("."); pathlib.Path("data/rows.txt").write_text("clean")
if RUN: note(rows=pathlib.Path("data/rows.txt").read_text())
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); job.track(model, opt)
for step in job.steps(20):
    with step: loss(sampler[step.batch]).backward()
"""
assert run(S, 0, flags=["--rehearse"]) == 0 == run(S, 1)
conclude(
    notes("r")[0]["rows"] != "clean", f"the real run trained on {notes('r')[0]['rows']!r} data"
)
