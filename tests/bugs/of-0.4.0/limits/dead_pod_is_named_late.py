"""A switch over more than 128 hosts gets no provisional verdict, and then several verdicts.

The switch over 144 of 320 hosts dies. With --large it is over 320 of 704, and each of its hosts
must be named within 60 s. --control: it is over 112.
"""

import sys

from packed import CONTROL, conclude, fault, named_after_s, run

LARGE, AT_S = "--large" in sys.argv, 14.0
racks = 7 if CONTROL else 20 if LARGE else 9
shape = {
    "dp": 88 if LARGE else 40,
    "pp": 8,
    "spares": 0,
    "hosts_per_rack": 16,
    "racks_per_pod": racks,
}
outcome = run(110, [fault("switch_down", "pod0", AT_S)], packs=3, **shape)
verdicts, dead = outcome["verdicts"], 16 * racks
times_s = [named_after_s(outcome, f"h{n}", AT_S) for n in range(dead)]
late, never = sum(each is not None and each > 60 for each in times_s), times_s.count(None)
first_s = next((each["at_s"] - AT_S for each in verdicts if "pod0" in each["switches"]), 999.0)
conclude(
    late or never if LARGE else first_s > 45,
    f"pod0 was first named after {first_s:.1f} s; of its {dead} hosts, {late} were named after "
    f"over 60 s and {never} not at all; verdicts {[each['outcome'] for each in verdicts]}",
)
