"""When a switch over more than 32 hosts dies, its verdict and its plans come 25 s late.

The switch is over 48 of 128 hosts, and 56 spares are ready. --control: it is over 32.
"""

from packed import CONTROL, conclude, fault, run

AT_S, RACKS = 24.0, 2 if CONTROL else 3
shape = {"dp": 16, "pp": 8, "spares": 56, "hosts_per_rack": 16, "racks_per_pod": RACKS}
outcome = run(120, [fault("switch_down", "pod0", AT_S)], packs=1, **shape)
verdicts, plans = outcome["verdicts"], outcome["plans"]
named_s = next((each["at_s"] - AT_S for each in verdicts if each["hosts"]), 999.0)
planned_s = max(
    next((each["at_s"] - AT_S for each in plans if replica in each["replicas"]), 999.0)
    for replica in range(2 * RACKS)
)
conclude(
    planned_s > 65,
    f"{16 * RACKS} dead hosts were first named after {named_s:.1f} s, and the last of their "
    f"replicas had its plan after {planned_s:.1f} s; switches {[v['switches'] for v in verdicts]}",
)
