"""After `coordinators move`, `backup` on the old machine exits 0 and lacks acknowledged events.

c0 is moved as the manual says, its old process is stopped, and the new file is copied to every
machine. A monitor posts on. The old machine's nightly `backup --name c0` then runs.
--control runs it on the new machine.
"""

import subprocess
import time

from lab import main, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=1).up(wait=False, without=s.all_hosts)
    job = {"hosts": s.hosts, "spares": s.spares, "dp": 2, "ranks_per_host": 1}
    s.need(s.act("start", job=job) == 200 and s.act("stop", now=True) == 200, "no job")
    s.need(s.post("h0", [f"sample before {k}" for k in range(100)]) == 200, "no post")
    old = s.new_machine_for("c0")
    s.need(until(lambda: s.call("c0", "/v1/status")[0] == 200, 30), "the new c0 does not answer")
    s.need(s.cli("coordinators", "move", "c0")[0] == 0, "no move")
    time.sleep(2)
    s.kill_agent(old, 15)
    s.copy_the_file([*s.cs, old])
    s.need(s.post("h0", [f"sample after {k}" for k in range(100)]) == 200, "no post")
    config, copy = s.root / ("c0" if control else old) / "firstfault.toml", s.root / "copy"
    place = s.ns["c0" if control else old].pid
    command = ["nsenter", "-t", str(place), "-n", "firstfault", "backup", copy, "--name", "c0"]
    done = subprocess.run([*command, "--config", config], capture_output=True, text=True)
    said = (done.stdout + done.stderr).strip().replace(str(s.root), "")
    if done.returncode:
        return False, f"backup exited {done.returncode}: {said}"
    held = s.cli("events", "--grep", "sample", "-n", "0", "--json", "-d", copy)[1].count("sample ")
    return held < 200, f"backup exited 0 with {said!r}; it has {held} of 200 acknowledged events"


main(scenario)
