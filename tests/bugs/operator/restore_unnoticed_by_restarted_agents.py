"""After a restore from backup, restarted agents hide that they are ahead, and then ignore all orders.

The data directories are copied between two jobs. More is recorded, everything is shut down, and the
copies are put back. The agent remembers more records than the ledger holds, so `status` must say so.
Instead it says that all is well, and `start` is recorded, but no rank ever starts.

--control: the agent stays up through the restore.
"""

import shutil
import signal
import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "ranks_per_host": 1}


def show(site):
    def one_job():
        site.must("start", site.job_file(JOB), "--wait", 0)
        site.need("its rank runs", site.ranks)
        site.must("stop", "--yes")
        site.need("its rank ends", lambda: not site.ranks())

    site.up()
    site.start("h0")
    one_job()
    for name in site.names:
        shutil.copytree(site.dir / "data" / name, site.dir / "backup" / name)
    one_job()
    one_job()
    site.kill(*site.names)
    for name in site.names:
        shutil.rmtree(site.dir / "data" / name)
        shutil.copytree(site.dir / "backup" / name, site.dir / "data" / name)
    if not CONTROL:
        site.signal("h0", signal.SIGTERM)
        site.processes["h0"].wait(10)
        site.start("h0")
        time.sleep(3)
    site.start(*site.names)
    time.sleep(15)
    print(said := site.cli("status")[1])
    if noticed := "recover" in said:
        site.must("recover", "--yes")
    print(site.cli("start", "--wait", 0)[1])
    runs = site.wait(site.ranks, 70)
    print(site.cli("status")[1], site.cli("recover", "--yes")[1], sep="\n")
    return (
        not runs,
        f"status noticed the old ledger: {noticed}; ranks within 70 s of `start`: {len(runs)}",
    )


run(lambda: Site(3, ["h0"]), show)
