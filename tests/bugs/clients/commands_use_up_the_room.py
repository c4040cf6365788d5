"""torch-s9. A checksum of three data files (120, 60, 30 MiB), then a 30 MiB file is edited. Control: no checksum."""

from phased import run
from trial import FOLDER, conclude

for name, mib in (("a", 120), ("b", 60), ("c", 30), ("scores", 30)):
    with open(FOLDER / name, "wb") as f:
        f.write(b"real")
        f.truncate(mib << 20)
S = """
for name in "" if CONTROL or job.replica else "abc": os.system(f"cksum {name}")
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 8); job.track(model, opt)
for step in job.steps(12):
    with step: loss(sampler[step.batch]).backward()
if job.replica == 0:
    with open("scores", "r+b") as f: f.write(b"fake")
"""
assert run(S, flags=["--rehearse"]) == 0
v = [open(p, "rb").read(4) for p in FOLDER.rglob("scores")]
conclude(open(FOLDER / "scores", "rb").read(4) != b"real", f"all copies of the file: {v}")
