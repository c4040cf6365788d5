"""`resize` is accepted for a script with its own data for each replica, which then skips samples.

The job has three replicas, and is resized to two, or with --grow to four. See own_data.py for the
script: by default its "cursor" form, or --phases. A refusal of the resize or of the
script is right. Otherwise no sample may be skipped or trained twice. --control does not resize.
--standby does not resize either: the job has a standby, and one rank is killed.
"""

import signal
import sys
from collections import Counter

from lab import main, until


def scenario(s, control):
    form = "phases" if "--phases" in sys.argv else "cursor"
    has_standby = "--standby" in sys.argv
    s.build(
        n=3,
        dp=3,
        pp=1,
        spares=2,
        standby=int(has_standby and not control),
        timeout=600,
        program="own_data.py",
        script={"form": form, "steps": 110},
    )
    s.up(wait=False)
    s.need(
        until(lambda: s.status().get("step", 0) >= 10 or s.records("End"), 120),
        "the job did not start",
    )
    if has_standby and not s.records("End"):
        s.signal(s.ranks("h1"), signal.SIGKILL)
    elif not control:
        s.cli("resize", 4 if "--grow" in sys.argv else 2, "--yes")
    end = s.need(until(lambda: s.records("End"), 200), "the job did not end")[0]
    if end["reason"] == "failed":
        return False, f"the job was refused: {end['failure']}"
    trained = Counter(r["sample"] for r in s.journal("step") if r["sample"] is not None)
    # A replica that was away is behind in its own part, so only gaps within a part count then.
    ends = [max((x for x in trained if x % 3 == k), default=k) for k in range(3)]
    has_size = any(p["size"] for p in s.plans())
    skipped = [
        x for x in range(max(trained) - 3) if x not in trained and (has_size or x < ends[x % 3])
    ]
    twice = [x for x, times in trained.items() if times > 1]
    seen = f"the job {end['reason']}; of samples 0 to {max(trained)}, {len(skipped)} were skipped {skipped[:4]} and {len(twice)} trained twice {twice[:4]}"
    return twice or len(skipped) > has_standby, seen


main(scenario)
