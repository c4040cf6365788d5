"""A rehearsal beside a real run's files. They are to be put back if Python or safetensors replaced them.

`trim`: the script drops its log's rows from job.step on, as any that may be rolled back must, through mode "r+".
`append`: it appends to its log, and replaces it by a sorted one at the end.
`safetensors`: it imports that where it exports, after `join` (needs safetensors on PYTHONPATH).
--control: it rewrites the log through mode "w".
"""

from trial import FOLDER, WORDS, Run, conclude, need, script

script("""
    KIND = "" if CONTROL else os.environ["KIND"]
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    if job.rank == 0 and KIND in ("", "trim"):
        rows = [row for row in open("real") if int(row) < job.step]
        with open("real", "r+" if KIND else "w") as file:
            file.writelines(rows)
            file.truncate()
    for step in job.steps(100):
        with step:
            loss_of(model, step.batch).backward()
        if step.committed and job.rank == 0 and KIND == "append":
            print(step.number, file=open("real", "a"))
    if job.rank == 0 and KIND == "append":
        rows = sorted({int(row) for row in open("real") if int(row) < job.step})
        open("real", "w").writelines(f"{row}\\n" for row in rows)
    if job.rank == 0 and KIND == "safetensors":
        from safetensors.torch import save_file
        save_file(model.state_dict(), "real")
""")
real = "".join(f"{step}\n" for step in range(1000)).encode()
(FOLDER / "real").write_bytes(real)
run = Run("--local-hosts=2", "--rehearse", KIND=(WORDS or ["trim"])[0])
need(run.status == 0, "the rehearsal failed", run)
now = (FOLDER / "real").read_bytes()
conclude(
    not now.startswith(real), f"exit 0; the real file had {len(real)} bytes, and has {len(now)}"
)
