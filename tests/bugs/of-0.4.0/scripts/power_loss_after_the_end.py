"""The power fails just after `firstfault run` has exited 0, and the job's model.pt is gone.

All is on one ext4. The last checkpoint and the export are whole, so a rerun would mend it. The
control syncs the disk first. It needs root and a loop device.
"""

from disks import Disk, shell
from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("disk/saved")
    model = build(512)
    optimizer = torch.optim.AdamW(model.parameters())
    job.track(model, optimizer)
    for step in job.steps(20):
        with step:
            loss_of(model, step.batch).backward()
    job.export("disk/export")
    job.write("disk/model.pt", lambda file: torch.save(model.state_dict(), file))
""")
disk = Disk(FOLDER / "disk")
run = Run("--local-hosts=2")
need(run.status == 0 and (disk.folder / "model.pt").exists(), "the job failed", run)
if CONTROL:
    shell("sync", "-f", disk.folder)
disk.cut()
disk.reboot()
files = "saved/lineage-0/step-20/shard-0", "export/.metadata", "model.pt"
lost = [each for each in files if not (disk.folder / each).exists()]
conclude(lost, f"the job exited 0, and after the power loss these are gone: {lost}")
