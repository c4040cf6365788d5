"""A first agent on an empty kernel log reads all of the rotated file at the log's first line, and convicts on an old Xid.

Before any agent ran: kern.log, with a month-old Xid 79 of a GPU since replaced, was rotated (rename, create), and the
logger wrote one more line to kern.log.1 before it reopened. The job trains. Then the kernel logs a harmless line.
--control: that one line is written just before the rotation.
"""

import time

from lab import XID, main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=1, timeout=60, step=1)
    log = s.root / "h1/kern.log"
    month_ago = time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime(now() - 30 * 86400))
    with open(log, "a", buffering=1) as logger:
        logger.write(f"{month_ago} h1 kernel: {XID}\n")
        logger.write("usb 1-1: new device\n" * control)
        log.rename(log.with_name("kern.log.1"))
        log.touch()
        time.sleep(0.05)
        logger.write("usb 1-1: new device\n" * (not control))
    s.up()
    time.sleep(5)
    s.need(not s.named(), "a verdict before the trigger")
    s.kernel("h1", "usb 1-1: USB disconnect, device number 2")
    until(s.named, 15)
    said = [(r["verdict"]["claim"], r["verdict"]["summary"]) for r in s.records("Ruling")]
    return "h1" in s.named(), f"verdicts {said}; aside {s.aside()}"


main(scenario, limit_s=240)
