"""One posted NVLink error names its host again after a coordinator restarts, if the host's clock is a minute slow.

h1 is named, passes its diagnosis, and trains again. Then one coordinator restarts. Needs libfaketime.
--control: the clock is right.
"""

import glob
import time

from lab import main, now, until

LINE = "NVRM: Xid (PCI:0000:3b:00): 74, pid=0, NVLink: fatal error detected on link 2(0x10000, 0x0, 0x0, 0x0, 0x0, 0x0, 0x0)"


def scenario(s, control):
    s.build(n=3, dp=3, pp=1, spares=0)
    library = s.need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "no libfaketime")[0]
    s.env["h1"] = {
        "LD_PRELOAD": library,
        "FAKETIME": "+0" if control else "-60",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    s.up()
    line = time.strftime("%Y-%m-%dT%H:%M:%S+00:00 ", time.gmtime()) + LINE
    s.need(
        s.call("c0", "/v1/events", {"id": "m1", "host": "h1", "lines": [line]}, timeout=15)[0]
        == 200,
        "no post",
    )
    s.need(until(lambda: len(s.plans()) == 2, 90) and s.whole(90), "h1 did not train again")
    time.sleep(3)
    s.need(s.named() == ["h1"], "more verdicts than one")
    t = now()
    s.kill("c1")
    s.start("c1")
    again = until(lambda: s.named(t), 25)
    time.sleep(2)
    return again, f"named after the restart: {s.named(t)}; aside {s.aside()}; places {s.holders()}"


main(scenario, limit_s=300)
