"""How soon a restarted coordinator has heard every host, over TLS, and what that costs it.

    python -m benchmarks.greeting FOLDER --hosts 16384 --fronts 4

The hosts are `light_hosts`, with urgent connections only. Their half of each handshake runs on this
machine too, so the time is an upper bound unless there are cores for both.
"""

import argparse
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks import crowded_cluster
from benchmarks.crowded_cluster import Watch, site_of
from firstfault.coordinator.process import allow_many_files

HOSTS_PER_DRIVER = 1400  # so that the fronts, and not the drivers, are what the hosts wait for


def main(folder: Path, hosts: int, fronts: int, restarts: int) -> None:
    allow_many_files()
    crowded_cluster.NICENESS, crowded_cluster.HOSTS_PER_DRIVER = 0, HOSTS_PER_DRIVER
    with ExitStack() as stack:
        watch, _ = site_of(stack, folder, hosts, 1, fronts)
        watch.wait_for("the start", lambda: watch.has_heard_all("c0", ()))
        for _ in range(restarts):
            watch.cluster.kill("c0")
            time.sleep(5.0)  # so that every host waits its longest between tries
            print(restart(watch), flush=True)
    if watch.problems:
        raise SystemExit("\n".join(watch.problems))


def restart(watch: Watch) -> str:
    watch.cluster.start("c0")
    heard_s = watch.wait_for("greeting", lambda: watch.has_heard_all("c0", ()))
    deciding_s, *others_s = (sum(each.cpu_times()[:2]) for each in watch.cluster.processes("c0"))
    fronts_s = others_s[: len(watch.cluster.config.coordinator("c0").urgent_ports)]
    return (
        f"heard all after {heard_s:.1f} s, with {deciding_s:.1f} s of CPU in the deciding process"
        f" and at most {max(fronts_s):.1f} s in a front"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="It must not exist yet.")
    parser.add_argument("--hosts", type=int, default=16_384)
    parser.add_argument("--fronts", type=int, default=4)
    parser.add_argument("--restarts", type=int, default=3)
    main(**vars(parser.parse_args()))
