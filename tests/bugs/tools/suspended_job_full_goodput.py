"""docs/api.md, What an incident cost: a report counts "a stall that has no verdict", and goodput is the share of
the job's time that was not lost.

All processes of both hosts of an elastic job are suspended for 40 s, as by `scontrol suspend`, and then go on.
--control: they are not, and the steps bear out the goodput.
"""

import os
import signal
import time

from rig import CONTROL, TRAIN, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.trains()
    time.sleep(15)
    pids = [pid for pid, env in site.family().items() if env["RIG_NAME"] in site.hosts]
    stood_s = 0 if CONTROL else 40
    for number, seconds in ((signal.SIGSTOP, stood_s), (signal.SIGCONT, 20)):
        for pid in () if CONTROL else pids:
            os.kill(pid, number)
        time.sleep(seconds)
        site.show("report")
    report = site.get("/v1/report")
    return abs(report["lost_s"] - stood_s) > 10, (
        f"no rank ran for {stood_s} s of {report['trained_s']:.0f}; the report has"
        f" {report['lost_s']} s lost, and a goodput of {report['goodput_brief']}"
    )


run(lambda: Site(1, ["h0", "h1"], TRAIN, job=JOB, timing={"step_s": 0.3}), scenario)
