"""After a job has ended, `spares remove` of one of its idle hosts says "first evict", and still does after the evict.

--control: the host is evicted before the stop.
"""

import time

from lab import main


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1).up()
    if control:
        s.need(s.cli("evict", "h1", "--yes")[0] == 0, "no evict")
    s.need(s.cli("stop", "--yes")[0] == 0, "no stop")
    time.sleep(5)
    if s.cli("spares", "remove", "h1")[0] == 0:
        return False, "removed"
    s.need(s.cli("evict", "h1", "--yes")[0] == 0, "no evict")
    code, said = s.cli("spares", "remove", "h1")
    return code != 0, f"after the evict, `spares remove h1` exits {code}: {said.strip()}"


main(scenario, limit_s=200)
