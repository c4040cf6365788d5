"""A rehearsal must put back files that the script replaced through Python or torch.save.
Modes: link (default; timm's CheckpointSaver), early (torch.save before join), touch (Path.touch, then write),
linked (the real best.pt is a hard link).
--control: copy in place of link / save after join / no touch / no link."""

import sys

from kit import CONTROL, SetUpFailed, main

MODE = next((a for a in sys.argv[1:] if a[0] != "-"), "link")
SCRIPT = f"""
import os, shutil, pathlib, torch, firstfault.torch
MODE, CONTROL, first = {MODE!r}, {CONTROL}, os.environ["RANK"] == "0"
if MODE == "early" and first and not CONTROL: torch.save({{"lr": 1}}, "out/last.pt")
job = firstfault.torch.join("ck")
if MODE == "early" and first and CONTROL: torch.save({{"lr": 1}}, "out/last.pt")
model = torch.nn.Linear(3, 1)
job.track(model, torch.optim.SGD(model.parameters(), 0.01))
for step in job.steps(1000):
    with step:
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
if MODE == "link" and first:
    torch.save(model.state_dict(), "out/tmp.pt")
    os.replace("out/tmp.pt", "out/last.pt")
    os.unlink("out/best.pt")
    (shutil.copyfile if CONTROL else os.link)("out/last.pt", "out/best.pt")
if MODE == "linked" and first:
    os.replace("out/last.pt", "out/prev.pt"); torch.save(model.state_dict(), "out/last.pt")
    os.unlink("out/best.pt"); os.link("out/last.pt", "out/best.pt")
if MODE == "touch" and first:
    if not CONTROL: pathlib.Path("out/last.pt").touch()  # "can we write there?"
    torch.save(model.state_dict(), "out/last.pt")
"""


def show(b):
    (b.dir / "out").mkdir()
    want = {"out/last.pt": "REAL LAST", "out/best.pt": "REAL BEST"}
    for k, v in want.items():
        b.write(k, v)
    if MODE == "linked" and not CONTROL:
        (b.dir / "out/best.pt").unlink(), (b.dir / "out/best.pt").hardlink_to(b.dir / "out/last.pt")
        want["out/best.pt"] = "REAL LAST"
    b.write("train.py", SCRIPT)
    done = b.call(
        "firstfault", "run", "--elastic", "--rehearse", "--local-hosts", 2, "train.py", timeout=300
    )
    print(*done.stderr.splitlines()[-2:], sep="\n")
    if done.returncode:
        raise SetUpFailed(done.stderr[-2000:])
    got = {k: b.read(k)[:12] for k in want}
    anywhere = {p.read_bytes() for p in b.dir.rglob("*") if p.is_file() and p.stat().st_size == 9}
    return (
        got != want,
        f"exit 0; files now {got!a}; originals that exist nowhere: {[v for v in want.values() if v.encode() not in anywhere]}",
    )


main(show)
