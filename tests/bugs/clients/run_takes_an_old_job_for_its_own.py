"""A site's first job was stopped. c0 gets a new disk, and has yet to reach its peers. Each host then
runs `firstfault run --config`, and an operator starts the next job. The commands must serve that job.

--control: c0 has caught up first.
"""

import subprocess

from rig import CONTROL, main, must, need, until


def scenario(rig):
    rig.configure(("c0", "c1", "c2"), proxied=True, join_s=60)
    rig.idle_cluster(("h0", "h1"))
    rig.kill("c0")
    rig.wipe("c0")
    if not CONTROL:
        rig.proxy.isolate("c0")
    rig.start("c0")
    need(lambda: rig.healthy("c0") if CONTROL else rig.status("c0"), 60, "c0's API")
    (script := rig.dir / "train.py").write_text(
        f"import os; open('{rig.dir}/ran-' + os.environ['RANK'], 'w')"
    )
    for host in ("h0", "h1"):
        with open(rig.dir / f"{host}.run", "wb") as out:
            rig.running[host] = subprocess.Popen(
                ["firstfault", "run", "--config", rig.config(host), "--host", host, script],
                stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True,
            )  # fmt: skip

    def statuses():
        return [rig.running[host].poll() for host in ("h0", "h1")]

    def said(host):
        return (rig.dir / f"{host}.run").read_text()

    need(
        lambda: None not in statuses() or all("waiting for" in said(h) for h in ("h0", "h1")),
        60,
        "the commands",
    )
    early = statuses()
    must(rig, "start", "c1")
    ran = until(lambda: len(list(rig.dir.glob("ran-*"))) == 2, 15)
    return (
        not ran,
        f"statuses before `start`: {early}; the script ran: {bool(ran)}; h0 said {said('h0')[-300:]!r}",
    )


main(scenario)
