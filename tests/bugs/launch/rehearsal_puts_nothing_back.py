"""docs/run.md, Rehearse a script: a rehearsal changes no real file.

The script ends with torch.save over the real model.pt. That must be back afterwards, and the command must exit 0.
room: --log-dir is on a disk with room for one copy of model.pt, but not for two.
shards: the script reads 8 shards through numpy.memmap's default mode, and never writes them. They exceed that disk.
folder: the script replaces the link `latest` by a folder, as shutil.copytree does.
--control: a large disk, or no link. This needs root, for a tmpfs.
"""

import os
import subprocess
import sys

from elastic import script
from kit import CONTROL, last_line, main, status_of, until

KIND = next((each for each in sys.argv[1:] if each[0] != "-"), "room")
SIZE = 40 << 20 if KIND == "room" else 1000
BEFORE = "import glob, numpy; shards = [numpy.memmap(x, 'uint16') for x in glob.glob('*.bin')]"
AFTER = f"""
if job.rank == 0:
    torch.save([model.state_dict(), torch.zeros({SIZE // 4})], "model.pt")
    if os.path.islink("latest"):
        os.unlink("latest")
        os.mkdir("latest")
        shutil.copy("model.pt", "latest")
"""


def show(bench):
    bench.write("train.py", script(100, AFTER, BEFORE))
    (bench.dir / "model.pt").write_bytes(real := os.urandom(SIZE))
    for number in range(8 if KIND == "shards" else 0):
        (bench.dir / f"{number}.bin").write_bytes(os.urandom(20 << 20))
    if KIND == "folder" and not CONTROL:
        (bench.dir / "latest").symlink_to("tmp")
    (logs := bench.dir / "logs").mkdir()
    size = "size=" + ("1g" if CONTROL or KIND == "folder" else "70m")
    subprocess.run(["mount", "-t", "tmpfs", "-o", size, "logs", logs], check=True)
    bench.undo.callback(subprocess.run, ["umount", logs])
    flags = ["--elastic", "--rehearse", "--local-hosts", 2, "--log-dir", logs]
    run = bench.start("log", "firstfault", "run", *flags, "train.py")
    until(lambda: run.poll() is not None or "No space" in bench.read("log"), 150)
    status = status_of(run, 15)
    print(said := bench.read("log")[-2000:])
    is_back = (bench.dir / "model.pt").read_bytes() == real
    return status != 0 or not is_back, (
        f"the real model.pt is {'there' if is_back else 'GONE'}; exit {status}: {last_line(said)}"
    )


main(show)
