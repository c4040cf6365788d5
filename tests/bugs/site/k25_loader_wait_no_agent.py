"""K25. The only replica waits 56 s for its loader while its first stage has no agent. That host is named.

--control: the wait is 30 s. (With the agent running, the host is named too.)
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=1, pp=2, spares=1, timeout=600).up()
    s.kill_agent("h0")
    time.sleep(3)
    s.order("h0", "sleep", s=30 if control else 56)
    s.need(until(lambda: s.journal("obeyed"), 10), "no wait began")
    until(s.named, 36 if control else 62)
    return (
        s.named(),
        f"verdicts: {[(r['verdict']['outcome'], r['verdict']['summary']) for r in s.records('Ruling')]}",
    )


main(scenario)
