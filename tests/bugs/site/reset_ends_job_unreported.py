"""An unchanged script, all defaults. The training network resets the connection between two hosts, once.

The job ends as failed with no verdict, so no webhook fires. It is not held, `resume` does nothing, and
`status` says that nothing needs an operator. --control: a rank is killed instead.
"""

import signal
import time

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=1, elastic=False, timeout=None).up()
    time.sleep(3)
    if control:
        s.signal(s.ranks("h1"), signal.SIGKILL)
    else:
        for a, b in (("h0", "h1"), ("h1", "h0")):
            s.inside(
                a,
                "nft",
                "-f",
                "-",
                stdin="table ip f { chain o { type filter hook output priority 0; "
                f"ip daddr {s.ip[b]['train']} tcp flags & rst == 0 reject with tcp reset; }}\n}}",
            )
        time.sleep(1.5)
        for a in ("h0", "h1"):
            s.inside(a, "nft", "flush", "ruleset")
    s.need(until(lambda: not s.ranks("h0") and not s.ranks("h1"), 30), "the ranks did not fail")
    until(lambda: s.status().get("condition") in ("held", "ended"), 70)
    time.sleep(3)
    (code, _), status = s.cli("status"), s.status()
    return (
        not status["incidents"] or status["condition"] != "held",
        f"{status['incidents']} incidents; the job is {status['condition']}; `status` exits {code}: {status['headline']}",
    )


main(scenario)
