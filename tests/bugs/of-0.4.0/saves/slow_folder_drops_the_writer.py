"""On slow storage, the sound replica that writes checkpoints sits out after each one.

Each sync in the checkpoint folder takes 1 s, for all hosts alike. The script shares a validation
score at each checkpoint's step, as the manual's early stopping does. The control shares none.
"""

import subprocess

from trial import FOLDER, Run, conclude, need, script

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/saved") && !access("slow", F_OK))
        sleep(1);
    return syscall(SYS_fsync, file);
}
"""
command = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", FOLDER / "disk.so"]
subprocess.run(command, input=SLOW_DISK, text=True, check=True)
script("""
    job = firstfault.torch.join("saved", checkpoint_steps=30)
    model = build(512)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    job.track(model, optimizer)
    for step in job.steps(110):
        with step:
            loss_of(model, step.batch).backward()
            time.sleep(0.2)
        if not step.committed:
            continue
        if job.leads:
            note(members=len(step.members))
        if job.step == 10:
            open("slow", "w").close()
        if job.step % 30 == 0 and not CONTROL:
            job.share(validation=1.0)
""")
run = Run("--local-hosts=3", "--spares=1", limit_s=400, LD_PRELOAD=FOLDER / "disk.so")
print(run.output[-1500:])
need(run.status == 0, "the job did not finish", run)
times, short = run.output.count("sits out"), sum(n["members"] < 3 for n in run.notes("members"))
conclude(
    times > 1, f"a replica sat out {times} times in 3 checkpoints, and {short} steps were short"
)
