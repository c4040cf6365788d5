"""After a backup is restored, the manual's `recover` and restart use the lost epochs' numbers again.

All three data directories are copied. The job then has two full restarts, and trains past step 150.
The copies are put back, and the operator does as `status` says: `recover`, then restart the job.
The new run writes into the folder of the abandoned one. `stop` confirms a checkpoint, and `start`
then loads one of the abandoned run's instead.

--control: no plan is made between the backup and the restore.
"""

import re
import shutil
import time

from rig import CONTROL, SetupFailed, Site, run

JOB = {"hosts": "h0", "ranks_per_host": 1, "elastic": True}
TIMING = {"step_s": 0.3, "collective_timeout_s": 20, "resync_s": 20}


def show(site):
    def saved(step):
        site.need(
            "a checkpoint", lambda: (site.get("c0", "/v1/status")["checkpoint_step"] or 0) >= step
        )

    def restart():
        print(
            site.must("restart", "--full", "--reason", "test", "--yes", "--wait", 90).splitlines()[
                0
            ]
        )

    site.up()
    site.start("h0")
    site.must("start", site.job_file(JOB, timing=TIMING), "--wait", 90)
    saved(50)
    for name in site.names:
        shutil.copytree(site.dir / "data" / name, site.dir / "backup" / name)
    for _ in range(0 if CONTROL else 2):
        restart()
    saved(150)
    site.kill(*site.names)
    for name in site.names:
        shutil.rmtree(site.dir / "data" / name)
        shutil.copytree(site.dir / "backup" / name, site.dir / "data" / name)
    site.start(*site.names)
    site.need("status asks for recover", lambda: "recover" in site.cli("status")[1], 30)
    site.must("recover", "--yes")
    if site.get("c0", "/v1/status")["condition"] == "ended":
        site.must("start", "--wait", 90)
    else:
        restart()
    time.sleep(3)
    site.must("stop", "--yes")
    confirmed = site.get("c0", "/v1/status")["checkpoint_step"]
    site.must("start", "--wait", 90)
    time.sleep(1)
    print(site.must("history", "-n", 9))
    log = max(
        site.dir.glob("data/agents/h0/logs/rank-0-g*.log"), key=lambda path: path.stat().st_mtime
    )
    if not (first := re.search(r"metric step=(\d+)", log.read_text())):
        raise SetupFailed("the last run logged no step")
    loaded = int(first[1]) - 1
    return (
        loaded != confirmed,
        f"`stop` saved step {confirmed}, and `start` resumed from step {loaded}",
    )


run(lambda: Site(3, ["h0"], "train"), show)
