"""One coordinator's expired events are copied back to all, and no lane then takes a fatal record.

A storm takes 70% of a lane's limit. c2 is then stopped for a repair that lasts three retention
times. Long after the first storm has expired, another takes 70%, and c2 returns on its own disk.
--backup keeps c2 running, and restores on it a backup from after the first storm.
--bulk fills the bulk lane in place of the urgent one. --control gives c2 an empty disk.
`keep_hours` and the lane's limit are scaled down.
"""

import base64
import os
import shutil
import sys
import time

from lab import XID, main, until

KEEP_S, LIMIT, SHARE = 50, 1 << 20, 0.7


def scenario(s, control):
    is_bulk, restores = "--bulk" in sys.argv, "--backup" in sys.argv
    lane, folder = ("bulk", "bulk-0") if is_bulk else ("urgent", "urgent")
    extra = f"[retention]\nkeep_hours = {KEEP_S / 3600}\n{lane}_gib = {LIMIT / 2**30}\n"
    s.build(n=3, dp=2, pp=1, spares=2, extra=extra).up(wait=False, without=s.all_hosts)
    job = {"hosts": s.hosts, "spares": s.spares, "dp": 2, "ranks_per_host": 1}
    s.need(s.act("start", job=job) == 200 and s.act("stop", now=True) == 200, "no job")

    def used(c):
        files = (s.root / c / "data" / c / folder).glob("*.log")
        return round(sum(f.stat().st_size for f in files if f.exists()) / LIMIT, 2)

    def post(size, timeout=15):
        line = f"{'sample' if is_bulk else XID} {base64.b64encode(os.urandom(size)).decode()}"
        return s.post("s1", [line], c="c1", timeout=timeout)

    def storm():
        while used("c1") < SHARE:
            s.need(post(2950) == 200, "a post failed")

    storm()
    config, saved = s.root / "c2/firstfault.toml", s.root / "saved"
    s.need(s.cli("backup", saved, "--name", "c2", "--config", config)[0] == 0, "no backup")
    if not restores:
        s.kill("c2")
    for _ in range(3 * KEEP_S + 10):  # a quiet site
        s.need(post(9) == 200, "a post failed")
        time.sleep(1)
    s.need(used("c0") < 0.2, "the first storm has not expired")
    storm()
    before = list(map(used, s.cs))
    if restores:
        s.kill("c2")
    if control or restores:
        shutil.rmtree(s.root / "c2/data/c2")
    if restores and not control:
        shutil.copytree(saved, s.root / "c2/data/c2")
    s.start("c2")
    until(lambda: min(map(used, s.cs)) > 1.25, 12)
    after, healthy = list(map(used, s.cs)), list(map(s.healthy, s.cs))
    seen = f"the lanes went from {before} to {after} of their limit, and are healthy: {healthy}"
    first = s.post("h0", ["a sound host's first line" if is_bulk else XID], c="c1")
    s.say(s.brief())
    s.kill("c0")
    s.start("c0")
    until(lambda: s.call("c0", "/healthz")[0], 10)
    action = s.act("pause", c="c1")
    s.say(s.brief())
    seen += f"; h0's first post got {first}; after a restart of c0, an action got {action}"
    return (first, action) != (200, 200), seen


main(scenario)
