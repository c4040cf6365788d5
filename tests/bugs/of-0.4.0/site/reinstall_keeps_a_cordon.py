"""A node is quarantined and cordoned. The release is removed and installed again, on the same claims.

The ledger still has the quarantine, so `firstfault release` must return the repaired node.
--control: the release is upgraded to its next run, in place of that.
"""

from cluster import CONTROL, ELASTIC, XID, SetUpFailed, call, kubectl, main, need, until


def show(release):
    release.install(ELASTIC)
    need("training", release.trains)
    (node,) = need("a spare", lambda: release.read("status")["ready_spares"])
    kubectl("exec", "--stdin", release.pods()[node], "--", "tee", "-a", "/tmp/gpus.log", given=XID)
    need("its cordon", lambda: release.is_cordoned(node))
    release.firstfault("stop", "--yes")
    kubectl("wait", "--for=condition=Complete", "job/train-1", "--timeout=200s")
    if CONTROL:
        release.upgrade("job.run=2")
    else:
        call("helm", "uninstall", "train", check=True)
        need("no pod at all", lambda: not kubectl("get", "pods", "-oname").strip())
        release.install(ELASTIC)
    need("training", release.trains)
    if release.hosts()[node]["standing"] != "quarantined":
        raise SetUpFailed("the ledger has no quarantine")
    said = release.firstfault("release", node).stdout.strip()
    is_open = until(lambda: not release.is_cordoned(node), 45)
    return (
        not is_open,
        f"it said {said!r}; {node} is {'open' if is_open else 'still cordoned after 45 s'}",
    )


main(show, nodes=3)
