"""A victim whose host's clock reads behind the others' is convicted: it "exited without a word".

A real torchrun job on three hosts. Rank 3 on oak-02 hangs, and the rest time out. oak-03 is left in
a zone five hours west. --control has all three in one zone.
"""

import nodes
from jobs import show

HOSTS = ["oak-01", "oak-02", "oak-03"]


def build(folder, control=False):
    nodes.run(
        folder,
        HOSTS,
        env={"FAULT": "hang", "FAULT_RANK": "3", "TZ": "UTC0"},
        host_env={} if control else {"oak-03": {"TZ": "EST5"}},
    )


if __name__ == "__main__":
    show(build, innocent=["oak-01", "oak-03"])
