"""A power loss takes away a file that `job.write` has written, and the job never writes it again.

The manual's loop writes epoch-N.pt after each epoch, here to another disk than the checkpoints'.
The power fails once the next epoch has a checkpoint. The rerun skips the ended epoch and exits 0.
The control kills every process at the same moment, and keeps the power on. It needs root and a loop
device.
"""

from disks import Disk, freeze
from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("disk/saved", checkpoint_steps=5)
    model = build(512)
    optimizer = torch.optim.AdamW(model.parameters())
    job.track(model, optimizer)
    for epoch in job.phases(range(1, 4)):
        for step in job.steps(job.step + 20):
            with step:
                loss_of(model, step.batch).backward()
            note(step=job.step)
            if RUN == 1 and job.step == 28:
                time.sleep(30)
        path = f"{os.environ['OUT']}/epoch-{epoch}.pt"
        if job.write(path, lambda file: torch.save(model.state_dict(), file)):
            note(wrote=epoch)
""")
disks = [Disk(FOLDER / "disk"), Disk(FOLDER / "other")]
out = disks[-1].folder / "models"
first = Run("--local-hosts=2", wait=False, OUT=out)
is_saved = first.until(lambda: any(FOLDER.glob("disk/saved/*/step-25/shard-0")))
need(is_saved and first.until(lambda: first.last("step") == 28), "step 25 was not saved", first)
need(first.last("wrote") == 1 and (out / "epoch-1.pt").exists(), "epoch 1 was not written", first)
freeze(first)
for disk in [] if CONTROL else disks:
    disk.cut()
first.end()
for disk in [] if CONTROL else disks:
    disk.reboot()
second = Run("--local-hosts=2", OUT=out)
need(second.status == 0 and "step-25" in second.said("resuming"), "it did not resume", second)
left = sorted(each.name for each in out.iterdir())
conclude("epoch-1.pt" not in left, f"the rerun went on from step 25 and exited 0, leaving {left}")
