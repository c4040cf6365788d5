"""later-5: a monitor's sweep posts s0's Xid 79 of six hours ago, and then h1's Xid 74 of just now.

h1's record is acknowledged, and must convict it. --control: the posts are 4 s apart.
--nic: no posts. s0's kernel logs a fatal error of its network adapter as h1's logs Xid 74, and no GPU has died.
"""

import sys
import time

from lab import XID, main

LINK = "NVRM: Xid (PCI:0000:3b:00): 74, NVLink: fatal error detected on link 3(0x0, 0x0, 0x10000, 0x0, 0x0, 0x0, 0x0)"
NIC = "mlx5_core 0000:5e:00.0: mlx5_health_try_recover:335:(pid 1): health recovery failed"


def scenario(s, control):
    s.build(dp=2, pp=1, spares=2).up()
    for host, line, age_s in (("s0", XID, 6 * 3600), ("h1", LINK, 0)):
        if "--nic" in sys.argv:
            s.kernel(host, NIC if host == "s0" else line)
        else:
            dated = time.strftime("%b %d %T", time.localtime(time.time() - age_s))
            code, said, _ = s.call(
                "c0",
                "/v1/events",
                {"id": f"sweep-{host}", "host": host, "lines": [f"{dated} {host} kernel: {line}"]},
            )
            s.need(code == 200, said)
        time.sleep(4 if control else 0.5)
    time.sleep(8)
    s.need("s0" in s.aside(), "s0's record did not count")
    return "h1" not in s.aside(), f"set aside: {s.aside()}; {s.brief()}"


main(scenario)
