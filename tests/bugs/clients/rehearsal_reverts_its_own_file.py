"""torch-s2. A command unpacks a new file, and Python then cleans it in place. Control: Python unpacks it."""

import gzip

from phased import run
from trial import FOLDER, conclude, notes

(FOLDER / "raw.gz").write_bytes(gzip.compress(b"1\n-999\n2\n"))
S = """
import gzip, subprocess, pathlib
data = pathlib.Path(f"data{job.replica}.txt")
if not data.exists():  # prepared once
    if CONTROL: data.write_bytes(gzip.open("raw.gz").read())
    else: subprocess.run(f"gunzip -c raw.gz > {data}", shell=True, check=True)
    data.write_text(data.read_text().replace("-999\\n", ""))
note(data=data.read_text())
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 8); job.track(model, opt)
for step in job.steps(12):
    with step: loss(sampler[step.batch]).backward()
"""
assert run(S, flags=["--rehearse"]) == 0
assert run(S, 1) == 0
seen = [sorted({x["data"] for x in notes("r") if x["run"] == r}) for r in (0, 1)]
conclude(seen[1] != ["1\n2\n"], f"the rehearsal read {seen[0]}, and the real run {seen[1]}")
