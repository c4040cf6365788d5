"""The job's pods tolerate their nodes' taint, by a toleration that admission has added to them.

A RuntimeClass's `scheduling.tolerations` and the plugin ExtendedResourceToleration do that. Neither
changes the Job's template. --control has the same toleration in the template too.
"""

import sys

from kube import Site

TAINT = {"key": "amd.com/gpu", "value": "present", "effect": "NoSchedule"}
CHARTS = {"key": "nvidia.com/gpu", "operator": "Exists"}
ADDED = {"key": "amd.com/gpu", "operator": "Exists", "effect": "NoSchedule"}

with Site([TAINT], [CHARTS] + [ADDED] * ("--control" in sys.argv), [CHARTS, ADDED]) as site:
    site.until(lambda: site.deleted or site.has_started(), 60)
    site.until(lambda: site.deleted, 4)
    if site.deleted:
        print(site.said[-600:])
        print(
            f"the controller deleted {sorted(set(site.deleted))}, and started: {site.has_started()}"
        )
        sys.exit(1)
    if not site.has_started():
        site.give_up("the job did not start, and no pod was deleted")
    print("the job started, and no pod was deleted")
