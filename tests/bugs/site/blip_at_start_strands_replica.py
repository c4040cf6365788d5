"""As a job starts, h3's rank is a little behind its pipeline neighbour, and h3 loses the training network for 5 s.

Its replica sits out, and its two ranks deadlock in `join`. It never comes back, and h3 is named as hung.
Default timings. --control: no cut. --late: no cut, but the rank overruns a start allowance of 50 s.
"""

import sys
import time

from lab import main, until


def scenario(s, control):
    late = "--late" in sys.argv
    s.build(dp=2, pp=2, spares=2, timeout=600, resync=20 if late else 120)
    s.order("h3", "await", when="join", new=True, path=str(s.root / "go"))
    s.up(wait=False)
    s.need(until(lambda: len(s.journal("joining")) == 3, 90), "the other ranks did not start")
    time.sleep(3)
    if not (control or late):
        s.isolate("blip", ["h3"], "train")
    until(lambda: s.records("SitOut"), 70) if late else time.sleep(5)
    s.heal("blip")
    (s.root / "go").touch()

    def is_blamed():  # the cut itself may get a provisional verdict
        verdicts = [r["verdict"] for r in s.records("Ruling")]
        return [v for v in verdicts if v["hosts"] and not v["provisional"]] or s.records("Lasted")

    whole, status = until(lambda: s.whole(1) or is_blamed(), 100) is True, s.status()
    verdicts = [r["verdict"]["summary"] for r in s.records("Ruling")]
    return (
        not whole,
        f"whole: {whole}; {status['headline']!r} at step {status['step']}; verdicts: {verdicts}; attention: {status['attention']}",
    )


main(scenario)
