"""`start` of a valid job whose optimizer is sharded over all its replicas freezes every coordinator.

The job has 24,576 ranks on 3,072 hosts: tp = 8, dp = 3072, shard = 3072. No agent is needed.

--config: the job is in the cluster's file, and one agent joins. Restarting them all does not help.
--control: shard = 8.
"""

import sys
import time

from rig import CONTROL, Site, run

JOB = {
    "hosts": "gpu[0001-3072]",
    "tp": 8,
    "dp": 3072,
    "shard": 8 if CONTROL else 3072,
    "elastic": True,
}


def show(site):
    site.up()
    began = time.monotonic()
    code, said = site.cli("start", site.job_file(JOB), "--wait", 0)
    print(f"start -> exit {code} after {time.monotonic() - began:.0f} s: {said}")
    well = site.wait(
        lambda: all(site.http(name, "/healthz", timeout=3)[0] == 200 for name in site.names), 60
    )
    print(site.cli("status")[1])
    health = {name: site.http(name, "/healthz", timeout=3)[0] for name in site.names}
    return not well, f"{time.monotonic() - began:.0f} s after `start`, /healthz gives {health}"


def show_in_config(site):
    site.up()
    site.start("gpu0001")
    health = []
    for _ in range(2):
        time.sleep(30)
        health.append([site.http(name, "/healthz", timeout=3)[0] for name in site.names])
        site.kill(*site.names)
        site.start(*site.names)
    return health[-1] != [
        200
    ] * 3, f"/healthz 30 s after their start, and after their restart: {health}"


if "--config" in sys.argv:
    run(lambda: Site(3, ["gpu0001"], job=JOB, policy={"join_timeout_s": 1}), show_in_config)
run(lambda: Site(3), show)
