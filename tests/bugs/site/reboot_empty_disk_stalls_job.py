"""A host loses power and is back 6 s later with an empty agent.data, as a stateless node would be.

Its rank is started a second time in the same generation, and is admitted. The peers refuse it, so
the whole job stands still, and the verdict names sound hosts. --control: the disk survives.
"""

import shutil
import time
from collections import Counter

from lab import main, now, until


def scenario(s, control):
    s.build(dp=3, pp=1, spares=1, timeout=600).up()  # the default time-out
    s.power_off("h1")
    time.sleep(6)
    if not control:
        shutil.rmtree(s.root / "h1/data")
    s.power_on("h1")
    whole = until(lambda: s.whole(1) or set(s.named()) - {"h1"}, 100) is True
    twice = [
        key
        for key, n in Counter((r["rank"], r["gen"]) for r in s.journal("start")).items()
        if n > 1
    ]
    innocent, still_s = sorted(set(s.named()) - {"h1"}), now() - s.journal("step")[-1]["t"]
    return twice or innocent or not whole, (
        f"(rank, generation) started twice: {twice}; sound hosts named: {innocent}; "
        f"whole again: {whole}; the last step was {still_s:.0f} s ago"
    )


main(scenario)
