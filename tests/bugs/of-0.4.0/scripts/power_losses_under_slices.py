"""Cuts the power under checkpoints in slices, again and again: [KIND [SEED [RUNS]]].

Each run is frozen at random moments, and a copy of its disk is mounted and read. The checkpoint
that the ledger had recorded must be whole there. At the last moment the run is killed, and the next
one resumes on that copy. Every step's weights must be plain PyTorch's. This found nothing.
"""

import random
import re
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import xxhash
from disks import Disk, freeze, shell
from trial import FOLDER, Run, conclude, need, notes, plain, script

from firstfault.rank.disk import Disk as Reader
from firstfault.rank.lineages import Lineages, Shape, folder_of
from firstfault.rank.run_folder import read_view

words = [each for each in sys.argv[1:] if not each.startswith("--")]
kind, seed, runs = [*words, *["ext4", "1", "4"][len(words) :]]
draw = random.Random(seed)
script("""
    job = firstfault.torch.join("disk/saved", checkpoint_steps=2, keep_checkpoints=1 + RUN % 2)
    model = build(512)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
    job.track(model, optimizer)
    from firstfault.rank.run_folder import Assignment
    note(resumed=int(job.resumed_step), at=Assignment.from_environment().run_dir)
    for step in job.steps(100_000, manual=True, global_batches=3):
        with step:
            for batch in step.work:
                loss_of(model, batch).backward()
            optimizer.step()
            optimizer.zero_grad()
        if step.committed:
            note(step=step.number + 1, sum=summary(model))
            time.sleep(0.03)
""")
disk, wrong, cuts, sliced, due = Disk(FOLDER / "disk", kind), [], 0, 0, 0
(seen := FOLDER / "seen").mkdir()


def recorded(run):
    views = (read_view(Path(each["at"])) for each in run.notes("at"))
    return max((each.recorded.step for each in views if each.recorded), default=0)


def latest(root):
    """Its step, and how many slices it has."""
    found = Lineages(Reader(root), Shape(1, 1), {})
    if (checkpoint := found.latest()) is None:
        return 0, 0
    at = next(each for each in found.copies(checkpoint) if (root / each / "shard-0").exists())
    index = Reader(root).get(f"{at}/shard-0")
    names = re.findall(rb"\d-[0-9a-f]{24}-[0-9a-f]{24}-[0-9a-f]{32}", index)
    for name in map(bytes.decode, names):
        if xxhash.xxh3_128_hexdigest((root / at / "slices-0" / name).read_bytes()) != name[-32:]:
            raise OSError(f"{folder_of(checkpoint)} has a damaged slice")
    return checkpoint.step, len(names)


for _ in range(int(runs)):
    run = Run(f"--local-hosts={draw.choice([2, 3])}", wait=False)
    if not run.until(lambda run=run: run.notes("step")):
        need(run.is_refused, "the job does not train", run)
        conclude(True, run.said("RefusalError"))
    if run.last("resumed") < due:
        wrong.append(f"a run resumed from {run.last('resumed')}, not from {due}")
    for left in range(draw.choice([1, 8, 15]))[::-1]:
        time.sleep(draw.random() * 0.4)
        family = freeze(run)
        due = max(due, recorded(run))
        disk.cut()
        cuts += 1
        if left:
            for each in family:
                with suppress(psutil.Error):
                    each.resume()
            shell("mount", "-o", "loop" + ",nouuid" * (kind == "xfs"), disk.copy, seen)
            try:
                step, count = latest(seen / "saved")
                sliced += count > 1
                wrong += [f"step {due} was recorded, and {step} is left"] * (step < due)
            except Exception as error:
                wrong.append(repr(error))
            shell("umount", seen)
            disk.copy.unlink()
    run.end()
    disk.reboot()
    print(f"resumed from {run.last('resumed')}; cut at {run.last('step')}, with {due} recorded")
sums = plain(f"""
    model, sums = build(512), [0]
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
    for step in range({max(each["step"] for each in notes("step"))}):
        (sum(loss_of(model, 3 * step + at) for at in range(3)) / 3).backward()
        optimizer.step()
        optimizer.zero_grad()
        sums.append(summary(model))
""")["sums"]
wrong += [each for each in notes("step") if abs(each["sum"] - sums[each["step"]]) > 1e-6]
need(due, "no checkpoint was recorded")
conclude(wrong, f"{kind}: {cuts} cuts, {sliced} read in slices, {len(sums)} steps. {wrong[:5]}")
