"""Promise O16, docs/runbook.md Alarms: an alarm is sent again with `over` only once it has been gone for a minute.

Three coordinators. Hosts cannot reach c2's ports, though its peers can. The checkpoint folder then turns read-only,
and stays so. The webhook must get one `checkpoints` alarm, and no end of it.
--control: nothing is cut. It needs root, nft, and network and mount namespaces of its own.
"""

import subprocess

from rig import CONTROL, TRAIN, Site, run

JOB = {"hosts": "h0", "dp": 1, "ranks_per_host": 1, "elastic": True}


def sh(*command, text=None):
    subprocess.run(command, input=text, text=True, check=True)


def scenario(site):
    (folder := site.dir / "ck").mkdir()
    sh("mount", "-t", "tmpfs", "ck", folder)
    try:
        site.listen()
        site.up()
        site.start(*site.hosts)
        site.need("a checkpoint", lambda: site.status().get("checkpoint_step"))
        rule = "" if CONTROL else f"tcp dport {site.port('c2') + 2}-{site.port('c2') + 3} drop;"
        sh(
            "nft",
            "-f",
            "-",
            text=f"table inet rig {{ chain i {{ type filter hook input priority 0; {rule} }}; }}\n",
        )
        site.need(
            "a remount",
            lambda: not subprocess.run(["mount", "-o", "remount,ro", folder]).returncode,
        )
        site.need("the alarm", lambda: site.posts)
        mended = site.wait(lambda: site.metric('alarm{kind="checkpoints"}') == 0, 150)
        site.show("status")
        site.show("history")
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "rig"])
        sh("umount", "-l", folder)
    sent = [(round(each["at"] - site.t0), each["text"][:40]) for each in site.posts]
    return len(
        sent
    ) > 1 and not mended, f"checkpoints failed throughout: {not mended}; the webhook got {sent}"


run(lambda: Site(3, ["h0"], TRAIN, job=JOB, timing={"step_s": 0.3}), scenario)
