"""`job.write` of a text file, through the io.TextIOWrapper that its binary file needs. The wrapper closes the file.

The write raises "flush of closed file", and the job fails with no export. --control: it writes encoded bytes.
"""

from trial import FOLDER, Run, conclude, script

script("""
    import io
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(5):
        with step:
            loss_of(model, step.batch).backward()
    if CONTROL:
        job.write("config.json", lambda file: file.write(json.dumps({"width": 16}).encode()))
    else:
        job.write("config.json", lambda file: json.dump({"width": 16}, io.TextIOWrapper(file)))
    job.write("model.pt", lambda file: torch.save(model.state_dict(), file))
""")
run = Run("--local-hosts=2", "--max-restarts=0")
conclude(not (FOLDER / "model.pt").exists(), f"exit {run.status}; {run.said('closed file')}")
