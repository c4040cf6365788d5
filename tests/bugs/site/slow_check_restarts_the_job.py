"""(B13, P5) One host's first health check is slow, and passes. The whole job is restarted.

--control: the check is quick. --unchanged: the script is not elastic.
"""

import sys

from lab import main, until


def scenario(s, control):
    check = 'health_check = ["sh", "-c", "sleep ${CHECK_S:-0}"]\nhealth_timeout_s = 120'
    s.env["h1"] = {"CHECK_S": "0" if control else "70"}
    s.build(n=1, dp=2, pp=1, spares=1, elastic="--unchanged" not in sys.argv, agent=check)
    s.up(wait=False)
    until(lambda: s.records("Ruling") or s.whole(0.5), 150)
    whole = s.whole(90)
    verdicts = [r["verdict"]["summary"] for r in s.records("Ruling")]
    return verdicts or s.plans() or not whole, f"{verdicts}; {len(s.plans())} plans; {s.brief()}"


main(scenario)
