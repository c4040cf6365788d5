"""K29. The path between h2 and h3 dies. h2 has no agent, and h3 cannot reach the coordinators.

One end alone is named, as certain. --control: both ends are heard.
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=3, pp=2, spares=2).up()
    if not control:
        s.kill_agent("h2")
        s.isolate("mgmt", ["h3"], "mgmt")
        time.sleep(3)
    s.cut("path", ["h2"], ["h3"], "train")
    verdicts = [r["verdict"] for r in until(lambda: s.records("Ruling"), 60)]
    wrong = [v for v in verdicts if v["outcome"] == "attributed"]
    return (
        wrong or not verdicts,
        f"verdicts in 60 s: {[(v['outcome'], v['hosts'], v['summary']) for v in verdicts]}",
    )


main(scenario)
