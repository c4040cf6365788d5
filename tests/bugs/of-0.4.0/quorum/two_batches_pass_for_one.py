"""Hosts fail alike in neighbouring steps on different batches, and the job's data is blamed.

h3's rank crashes in a step. In the next, its batch is trained well by another replica, and h2's
rank crashes on a new batch. --raise has an exception in place of SIGSEGV. --three has h1 fail too,
a step later. --control leaves three steps between the failures.
"""

import sys
import time

from lab import main, until


def scenario(s, control):
    s.build(n=3, dp=5, pp=1, spares=3, timeout=600, step=3, script={"pass_s": 3}).up()
    hosts = ["h4", "h3", "h2"][: 3 if "--three" in sys.argv else 2]
    s.need(until(lambda: s.status()["step"] >= 4, 60), "no steps")
    first = s.status()["step"] + 3
    for k, host in enumerate(hosts):
        do = "raise" if "--raise" in sys.argv else "segfault"
        s.order(host, do, n=first + k * (4 if control else 1), text="the device gave no result")
    s.need(until(lambda: len(s.journal("obeyed")) == len(hosts), 90), "not all failed")
    s.need(until(lambda: len(s.records("Ruling")) >= len(hosts), 70), "too few verdicts")
    is_whole = s.whole(45)
    time.sleep(2)
    failed = {r["host"]: r["batch"] for r in s.journal("obeyed")}
    trained = {b: r["host"] for r in s.journal("step") for b in r["passes"] if b in failed.values()}
    s.need(len(set(failed.values())) == len(hosts), f"one batch failed twice: {failed}")
    s.say(s.brief())
    s.cli("incidents")
    wrong = [r["verdict"]["summary"] for r in s.records("Ruling") if not r["verdict"]["hosts"]]
    seen = f"failed on batches {failed}, which were then trained by {trained}; named {s.named()}"
    return wrong or not is_whole, f"{seen}; whole again: {bool(is_whole)}; {wrong}"


main(scenario)
