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

    def blamed():  # the cut itself may get an early verdict, which is true and costs nothing
        findings = (f for r in s.records("Ruling") for f in r["verdict"]["findings"] if f["hosts"])
        true = None if control or late else ("unreachable_host", ["h3"], True)
        return s.plans() or [f for f in findings if (f["rule"], f["hosts"], f["early"]) != true]

    def all_resumed():
        dismissed = {number for r in s.records("Dismiss") for number in r["incidents"]}
        rulings = enumerate(s.records("Ruling"), 1)
        return all(number in dismissed for number, r in rulings if r["verdict"]["hosts"])

    whole = until(lambda: s.whole(1) or blamed(), 100) is True
    verdicts = [r["verdict"]["summary"] for r in s.records("Ruling")]
    return (
        not whole or not until(all_resumed, 10) or blamed(),
        f"whole: {whole}; verdicts: {verdicts}; status: {s.brief()}",
    )


main(scenario)
