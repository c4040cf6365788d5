"""K45. h3 loses power, and 3 s later a rank of its replica is killed on h2. h3 is never named.

--control: no second fault.
"""

import signal
import time

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=2, spares=2).up()
    s.power_off("h3")
    time.sleep(3)
    if not control:
        s.signal(s.ranks("h2"), signal.SIGKILL)
    until(lambda: "h3" in s.named(), 62)
    row = s.get("/v1/hosts/h3")
    return (
        "h3" not in s.named(),
        f"a minute after h3 lost power the verdicts name {s.named()}; h3 is {row['host']['standing']}: {row['answer']}",
    )


main(scenario)
