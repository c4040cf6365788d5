"""c0 is cut off from its peers. c1 and c2 are 80 ms apart, and decide. `firstfault pause` must work.

--control: c1 and c2 are near each other.
"""

import time

from rig import CONTROL, main, must


def scenario(rig):
    rig.configure(("c0", "c1", "c2"), proxied=True)
    rig.busy_cluster(("h0", "h1"))
    rig.proxy.slow, rig.proxy.delay_s = "c2", 0 if CONTROL else 0.08
    rig.proxy.isolate("c0")
    time.sleep(8)
    done = [rig.cli("pause") for _ in range(2)]
    status = rig.cli("status")
    began = time.monotonic()
    must(rig, "resume", "c1")
    return any(each.returncode for each in done), (
        f"`pause` exited {[each.returncode for each in done]}: {done[-1].stderr.strip()[:300]!r}; `status` exited "
        f"{status.returncode}: {status.stdout[:160]!r}; an action sent to c1 took {time.monotonic() - began:.1f} s"
    )


main(scenario)
