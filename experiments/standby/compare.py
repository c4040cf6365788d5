"""Times steps through faults with no standby, with one that shares, and with one that shadows.

    python experiments/standby/compare.py FOLDER CASE...

Four replicas train a small model whose passes sleep for 1 s a step, so CPUs matter little. In the
cases of FAULTS, a rank is killed in step 5, and another is frozen for 15 s in step 22. The other
cases give the standby itself a fault, from step 5 on.
"""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from statistics import median

REPLICAS, KILL_AT, FREEZE_AT = 4, 5, 22
# A name: the standbys, and the microbatches of each replica, or 0 for `step.batch`.
FAULTS = {"none": (0, 0), "shadow": (1, 0), "none-4": (0, 4), "share-4": (1, 4), "shadow-4": (1, 4)}
CASES = FAULTS | dict.fromkeys(["frozen", "slow", "wrong"], (1, 0))


def train(folder: Path, case: str) -> None:
    import torch

    import firstfault.torch
    from firstfault.rank import seats

    if case == "share-4":  # which is the default only where it makes the longest share shorter
        seats.matter = lambda *_: False
    each = CASES[case][1]
    job = firstfault.torch.join(folder / "checkpoints")
    torch.manual_seed(0)
    model = torch.nn.Linear(8, 1)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))

    def fail(number: int) -> None:
        mark = folder / f"fault-{number}"
        due = {(KILL_AT, 0), (FREEZE_AT, 2)} if case in FAULTS else {(KILL_AT, REPLICAS)}
        if (number, job.replica) in due and not mark.exists() and case not in ("slow", "wrong"):
            mark.touch()
            if case in FAULTS and number == KILL_AT:
                os.kill(os.getpid(), signal.SIGKILL)
            subprocess.Popen(["sh", "-c", f"sleep 15; kill -CONT {os.getpid()}"])
            os.kill(os.getpid(), signal.SIGSTOP)

    for step in job.steps(42 if case in FAULTS else 24, global_batches=REPLICAS * each or None):
        is_ill = job.host == "spare0" and step.number >= KILL_AT
        with step:
            for batch in step.work if each else [step.batch]:
                time.sleep((2 if is_ill and case == "slow" else 1) / (each or 1))
                x = torch.randn(8, 8, generator=torch.Generator().manual_seed(batch))
                error = 1.05 if is_ill and case == "wrong" else 1
                (model(x).square().mean() * error).backward()
                fail(step.number)
        if step.committed:
            size = sum(map(len, step.batches.values())) if each else len(step.batches)
            with (folder / "steps").open("a") as file:
                file.write(json.dumps([step.number, time.time(), size]) + "\n")


def run(folder: Path, case: str) -> None:
    folder.mkdir(parents=True)
    flags = [f"--local-hosts={REPLICAS}", f"--standby={CASES[case][0]}", "--spares=3"]
    command = [sys.executable, "-m", "firstfault", "run", "--elastic", "--step-time=1", *flags]
    with (folder / "output").open("w") as output:
        script = [__file__, "train", str(folder), case]
        subprocess.run([*command, f"--log-dir={folder}", *script], stdout=output, stderr=output)
    ends: dict[int, tuple[float, int]] = {}
    for number, at_s, size in map(json.loads, (folder / "steps").read_text().splitlines()):
        ends.setdefault(number, (at_s, size))
    took = {n: at_s - ends[n - 1][0] for n, (at_s, _) in sorted(ends.items()) if n}
    healthy = median(sorted(took.values())[: len(took) // 2])
    whole = max(size for _, size in ends.values())
    lost = sum(took.values()) - healthy * sum(ends[n][1] for n in took) / whole
    verdicts = [line for line in (folder / "output").read_text().splitlines() if "Verdict" in line]
    print(
        f"{case}: healthy {healthy:.2f} s; lost in all {lost:.1f} s;",
        f"short steps {sum(size < whole for _, size in ends.values())};",
        f"long ones { ({n: round(s, 2) for n, s in took.items() if s > 1.15 * healthy}) };",
        [line.split()[3] for line in verdicts],
    )


if __name__ == "__main__":
    if sys.argv[1] == "train":
        train(Path(sys.argv[2]), sys.argv[3])
    else:
        for name in sys.argv[2:]:
            run(Path(sys.argv[1]).absolute() / name, name)
