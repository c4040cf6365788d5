"""K28. h1 and h2 have no agent and owe the same operation, and h1 hangs. Sound h2 is set aside too.

--control: h2 has its agent.
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=1, pp=1, tp=3, spares=2).up()
    for host in ["h1"] if control else ["h1", "h2"]:
        s.kill_agent(host)
    time.sleep(3)
    s.order("h1", "sleep", s=1e5)
    until(s.plans, 60)
    return s.named() != ["h1"], f"h1 hung; the verdicts name {s.named()}; set aside: {s.aside()}"


main(scenario)
