"""L4: an action is refused only on a confirmed state.

Only the link between c0 and the spare s0 is down. c1 and c2 hear s0, and c0 itself lists it as ready.
The operator runs `firstfault diagnose s0`. --control: the link is up.
"""

import time

from lab import main


def scenario(s, control):
    s.build(dp=2, pp=1, spares=1, timeout=600).up()
    control or s.cut("link", ["c0"], ["s0"], "mgmt")
    time.sleep(5)
    ready = s.status("c0")["ready_spares"]
    code, said = s.cli("diagnose", "s0")
    return (
        "no agent is heard" in said,
        f"ready at c0: {ready}; diagnose exits {code}: {said.strip()[-200:]!r}",
    )


main(scenario)
