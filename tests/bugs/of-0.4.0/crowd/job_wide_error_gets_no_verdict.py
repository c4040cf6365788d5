"""Every rank of a large job raises the same error, and no verdict comes within 60 s.

One real coordinator, with a core to itself, and stand-in hosts. The control has only one host raise.

    --hosts 8192
"""

import argparse
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from site_lab import SetUpFailed, Site, measure

DEADLINE_S = 60.0

if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--hosts", type=int, default=8192)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with ExitStack() as stack:
        try:
            site = Site(stack, Path(tempfile.mkdtemp()) / "site", options.hosts)
            seen = measure(site, "raise-one" if options.control else "raise", DEADLINE_S + 15)
        except SetUpFailed as error:
            print(f"set-up failed: {error}")
            sys.exit(2)
    print(seen)
    verdict_s = seen.get("verdict_s")
    when = (
        f"a verdict after {verdict_s:.1f} s"
        if verdict_s
        else f"no verdict in {seen['for_s']:.0f} s"
    )
    print(
        f"{options.hosts:,} hosts: {when}; {seen['unacked']:,} urgent batches unacknowledged, the worst"
        f" wait {seen['worst_s']:.0f} s; {seen['cpu_s']:.0f} s of the deciding process's CPU"
    )
    sys.exit(not verdict_s or verdict_s > DEADLINE_S)
