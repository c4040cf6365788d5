"""One coordinator of three is behind, and gives a place to a spare that died 15 s earlier.

One of c0's processes that read heartbeats is suspended, so c0 falls behind. The other two are sound,
and have missed the spare for 15 s. c0 goes by what it had read, and tells them that the spare is ready.
A GPU then dies. The replica gets that spare and stays out, beside another that is ready.

--control: c0 is not behind.
"""

import time

import psutil
from rig import CONTROL, TRAIN, XID, SetupFailed, Site, run

HOSTS = [f"h{n}" for n in range(8)]


def is_at(process, port):
    ends = (end for each in process.net_connections() for end in (each.laddr, each.raddr))
    return any(end and end.port == port for end in ends)


def scenario(site):
    site.fronts, port = 2, site.port("c0") + 2
    site.up()
    site.start(*site.hosts)
    time.sleep(8)
    shares = {True: [], False: []}
    for host in HOSTS:
        shares[is_at(psutil.Process(site.processes[host].pid), port)].append(host)
    if min(map(len, shares.values())) < 2:
        raise SetupFailed(f"the hosts are not spread over both ports: {shares}")
    (dead, ready, *_), holders = shares[True], shares[False][:2]
    job = {"hosts": holders, "spares": [dead, ready], "dp": 2, "ranks_per_host": 1, "elastic": True}
    site.must("start", site.job_file(job, timing={"step_s": 0.3, "collective_timeout_s": 8}))
    site.need("some steps", lambda: site.status()["step"] > 20)
    children = psutil.Process(site.processes["c0"].pid).children()
    if not CONTROL:
        next(each for each in children if is_at(each, port)).suspend()
    time.sleep(2)
    site.power_off(dead)
    time.sleep(15)
    for at in site.names:
        site.say(at, {key: site.status(at)[key] for key in ("unheard", "ready_spares")})
    site.log_kernel(holders[0], XID)

    def planned():
        return [x for x in site.get("/v1/history", "c1") if "bring in" in x["text"]]

    plan = site.need("a plan", planned)[0]
    is_back = site.wait(
        lambda: site.status("c1")["training"] == 2 and time.time_ns() > plan["wall_ns"] + 3e9, 30
    )
    seen = (
        f"{plan['by']} planned `{plan['text'].split('; ')[1]}`; {dead} was dead and {ready} ready"
    )
    return f"bring in {dead}" in plan[
        "text"
    ], f"{seen}; the replica is back in 30 s: {bool(is_back)}"


run(lambda: Site(3, HOSTS, TRAIN), scenario)
