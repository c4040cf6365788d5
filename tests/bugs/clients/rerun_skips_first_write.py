"""A script writes its settings by job.write before its loop. It is run again with a larger total.
The file must then hold the rerun's settings. Word `moved`: the first run's output folder was moved
away before the rerun, and the file must be in place again. --control: the write follows the loop.
"""

from trial import FOLDER, WORDS, Run, conclude, need, script

script("""
    total = int(os.environ["TOTAL"])
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    settings = lambda: job.write("out/config.json", lambda file: file.write(b'{"steps": %d}' % total))
    CONTROL or settings()
    for step in job.steps(total):
        with step:
            loss_of(model, step.batch).backward()
    CONTROL and settings()
    job.write("out/model.pt", lambda file: torch.save(model.state_dict(), file))
""")
first = Run("--local-hosts=2", TOTAL=10)
need(first.status == 0, "the first run failed", first)
if "moved" in WORDS:
    (FOLDER / "out").rename(FOLDER / "release-1")
run = Run("--local-hosts=2", TOTAL=20)
need(run.status == 0 and (FOLDER / "out/model.pt").exists(), "the rerun failed", run)
file = FOLDER / "out/config.json"
text = file.read_text() if file.exists() else None
conclude(
    text != '{"steps": 20}' and not run.said("config.json"), f"exit 0; out/config.json is {text}"
)
