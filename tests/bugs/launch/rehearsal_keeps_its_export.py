"""`run --rehearse` throws the script's writes away. The real
export must be there afterwards. The argument picks how the script replaces it:
folder (default): writes export.new, renames export to export.old and export.new to export, removes export.old
link: writes a new file, and points the link export/model.pt at it
early: removes the folder before join()
--control: torch.save straight onto the file.
"""

import sys

from elastic import script
from kit import CONTROL, SetUpFailed, last_line, main, status_of

WAYS = {
    "plain": 'torch.save(model.state_dict(), "export/model.pt")',
    "early": 'os.makedirs("export", exist_ok=True); torch.save(model.state_dict(), "export/model.pt")',
    "folder": 'os.mkdir("export.new"); torch.save(model.state_dict(), "export.new/model.pt"); '
    'os.rename("export", "export.old"); os.rename("export.new", "export"); shutil.rmtree("export.old")',
    "link": 'torch.save(model.state_dict(), f"export/step-{job.step}.pt"); os.remove("export/model.pt"); '
    'os.symlink(f"step-{job.step}.pt", "export/model.pt")',
}


def show(bench):
    way = "plain" if CONTROL else next((a for a in sys.argv[1:] if a in WAYS), "folder")
    (bench.dir / "export").mkdir()
    if way == "link":
        (bench.dir / "export/model.pt").symlink_to("step-9000.pt")
    bench.write("export/model.pt", "REAL")
    first = 'if os.environ["RANK"] == "0": '
    before = first + 'shutil.rmtree("export", ignore_errors=True)' if way == "early" else ""
    bench.write("train.py", script(1000, first + WAYS[way], before))
    status = status_of(
        bench.start(
            "run.log",
            "firstfault",
            "run",
            "--elastic",
            "--rehearse",
            "--local-hosts",
            2,
            "train.py",
        ),
        200,
    )
    if status != 0:
        raise SetUpFailed(bench.read("run.log")[-1500:])
    is_back, promised = (
        bench.read("export/model.pt") == "REAL",
        "thrown away" in bench.read("run.log"),
    )
    files = sorted(str(p.relative_to(bench.dir)) for p in bench.dir.glob("export*/*"))
    return (
        not is_back,
        f"{way}: said that writes are thrown away: {promised}; export/model.pt is the real one: {is_back}; {files}; {last_line(bench.read('run.log'))[:80]}",
    )


main(show)
