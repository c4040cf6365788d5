"""A pod is deleted just as its main container starts, as by a drain or an upgrade. It has no work.

It must end, and not hold its GPUs for the whole of its 600 s grace. That container is paused for
four seconds, like one that starts slowly, so that the deletion always comes in time.
--control: the pause and the deletion come ten seconds later.
"""

import time

import psutil
from cluster import CONTROL, UNCHANGED, SetUpFailed, call, kubectl, main, need, until


def main_container(but=None):
    deadline = time.monotonic() + 180
    while time.monotonic() < deadline:
        for each in psutil.process_iter(["cmdline"]):
            if (each.info["cmdline"] or [""])[-1] == "membership" and each != but:
                return each
        time.sleep(0.01)
    raise SetUpFailed("no pod started")


def show(release):
    release.install(UNCHANGED, "job.spec.elastic=false")  # it needs two nodes, so it never begins
    need("a ready pod", release.ready)
    need("the coordinator", lambda: release.read("status"))
    (first,), before = release.pods().values(), main_container()
    kubectl("delete", "pod", first, "--wait=false")
    process = main_container(but=before)
    time.sleep(10 * CONTROL)
    process.suspend()
    with open(f"/proc/{process.pid}/status") as status:
        caught = int(status.read().partition("SigCgt:")[2].split()[0], 16)
    print("it has a handler for SIGTERM:", bool(caught >> 14 & 1))
    here = "--field-selector=spec.nodeName=gpu0.test"
    (pod,) = set(kubectl("get", "pods", here, "-ojsonpath={.items[*].metadata.name}").split()) - {
        first
    }
    kubectl("delete", "pod", pod, "--wait=false")
    time.sleep(4)
    process.resume()
    is_gone = until(lambda: call("kubectl", "get", "pod", pod).returncode, 60)
    return (
        not is_gone,
        f"a pod with no work {'ended' if is_gone else 'still ran 60 s'} after its deletion",
    )


main(show, nodes=1)
