"""Promise O3: `status` tells the truth, and ACT NOW says what to do.

A job from `start firstfault.toml` is held, since every rank raises on a bad argument. The operator mends the argument in
agent.command, restarts the agents and runs `resume`. The job must train, or something must say that the command is why not.
--control: the same job began from the file's [job] table.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-1]", "spares": "h2", "dp": 2, "ranks_per_host": 1}
SCRIPT = """
import sys, time, torch, torch.distributed as d
d.init_process_group("gloo")
for step in range(10**6):
    if step == 20 and sys.argv[1] == "bad":
        raise ValueError("lr")
    d.all_reduce(torch.ones(1)); time.sleep(0.1)
"""


def scenario(site):
    site.tables |= {"job": JOB} if CONTROL else {}
    site.up()
    site.start(*site.hosts)
    site.tables["job"] = JOB
    if not CONTROL:
        time.sleep(5)
        site.need("a start", lambda: site.cli("start", "firstfault.toml", "--wait", 0)[0] == 0)
    site.need("the hold", lambda: site.status().get("condition") == "held")
    site.command = ["python", "-c", SCRIPT, "good"]
    site.shut_down(*site.hosts)
    site.start(*site.hosts)
    time.sleep(8)
    site.must("resume")
    if site.wait(lambda: site.status().get("condition") == "training", 45):
        return False, "the job trains"
    asked = (["status"], ["explain"], ["hosts", "--long"], ["why", "h0"], ["why", "h2"], ["doctor"])
    said = "".join(site.show(*each)[1] for each in asked) + site.log("h0")
    return (
        "command" not in said,
        f"no screen or log names the command; {site.status()['attention']}",
    )


run(
    lambda: Site(1, ["h0", "h1", "h2"], ["python", "-c", SCRIPT, "bad"], timing={"step_s": 0.2}),
    scenario,
)
