"""A node dies under an elastic job, which swaps in its spare, trains on, and is then stopped.

The Job must become Complete. Its pods tolerate a lost node for 10 s and not 300, only to save time.
--control: the node stays up.
"""

from cluster import CONTROL, ELASTIC, kubectl, main, need, power_off, until

TOLERATIONS = [
    f"job.tolerations[{at}].{setting}"
    for at, key in enumerate(("unreachable", "not-ready"))
    for setting in (
        f"key=node.kubernetes.io/{key}", "operator=Exists", "effect=NoExecute", "tolerationSeconds=10",
    )
]  # fmt: skip


def show(release):
    release.install(ELASTIC, "job.graceSeconds=30", *TOLERATIONS)
    need("training", release.trains)
    need("a spare", lambda: release.read("status")["ready_spares"])
    if not CONTROL:
        power_off(release.holder(1))
        need("the swap", lambda: len(release.lines("starts")) > 2)
        need("both replicas", lambda: release.read("status")["training"] == 2)
    release.firstfault("stop", "--yes")
    need("its end", lambda: release.read("status")["condition"] == "ended")

    def state():
        return kubectl("get", "job/train-1", "--no-headers").split()[1]

    until(lambda: state() == "Complete", 150)
    return (
        state() != "Complete",
        f"the job has ended, and its Job is {state()}; pods left: {release.pods()}",
    )


main(show, nodes=3)
