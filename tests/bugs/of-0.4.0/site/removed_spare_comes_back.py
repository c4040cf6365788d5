"""Under the chart, an operator takes a spare out with `spares remove`. Then a working node is cordoned.

The removed host must get no place. The command may also be refused, or its pod may be replaced.
--control: the operator uses `evict`.
"""

import time

from cluster import CONTROL, ELASTIC, kubectl, main, need, until


def show(release):
    release.install(ELASTIC)
    need("training", release.trains)
    (spare,) = need("a spare", lambda: release.read("status")["ready_spares"])
    done = release.firstfault(*(("evict", "--yes") if CONTROL else ("spares", "remove")), spare)
    if done.returncode:
        return False, f"the command was refused: {done.stderr.strip()}"
    time.sleep(10)
    kubectl("cordon", release.holder(0))
    is_used = until(lambda: any(host == spare for _, host in release.lines("starts")), 45)
    return (
        is_used,
        f"it said {done.stdout.strip()!r}; {spare} then {'ran a' if is_used else 'ran no'} rank",
    )


main(show, nodes=3)
