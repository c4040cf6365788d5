"""stress.py with the requests and faults that its record lacked, and a second checker (check.py).

    wider.py SHAPE SEED SECONDS [--expiry] [--each] [--trims]

Coordinators: deaf, one dead link, one stopped or killed process, a full disk, a flipped bit, a stutter and then death,
a reboot, retire and add, and `recover`. Hosts: clocks 50 ms apart, undated and repeated posts, NVLink errors, gauges,
stranded spares. --each goes through the coordinators' faults in turn,
with a host's fault during each. --expiry keeps events for 40 s. Set KEEP to a folder to keep record.json.
--trims, with --each, adds enough actions to fill volumes of the ledger, and makes every second fault a `recover`.
"""

import contextlib
import glob
import json
import os
import random
import shutil
import signal
import sys
import threading
import time

import check
import episodes
import stress
from lab import PORT, XID, main, now, sh, until

EXPIRY = "--expiry" in sys.argv
LINK = "NVRM: Xid (PCI:0000:3b:00): 74, pid=0, NVLink: fatal error detected on link 2(0x10000, 0x0, 0x0, 0x0, 0x0, 0x0, 0x0)"
NEW = [
    "deaf",
    "deaf",
    "link",
    "peer_link",
    "part_stop",
    "part_stop",
    "part_kill",
    "full",
    "flip",
    "stutter",
    "replace",
    "replace",
    "recover",
    "empty",
]
episodes.COORDINATORS[:] = [*NEW, "kill", "stop", "cut", "one_way", "majority_cut", "flapping"]
episodes.FAULTS += ["posted", "same_post", "same_post", "nvlink", "gauge"] + [
    "same_post"
] * 20 * EXPIRY
episodes.HARMLESS += ["stranded"]


class Wider(stress.Stress):
    def fault(self, kind, h, other):
        s = self.s
        if kind == "same_post":
            self.note("posted", [h], True, ends=False, same=True)
            until(lambda: self.post(h, [XID], f"same@{h}"), 60)
        elif kind == "posted":
            self.note("posted", [h], True, ends=False)
            id = f"u{now()}@{h}"
            until(lambda: self.post(h, [XID], id), 60)
        elif kind == "nvlink":
            self.note("nvlink", [h], True, ends=True)
            s.kernel(h, LINK)
        elif kind == "gauge":
            self.note("xid", [h], True, ends=False, gauge=True)
            with open(s.root / h / "dcgm.log", "a") as log:
                log.writelines(
                    f'DCGM_FI_DEV_XID_ERRORS{{gpu="0",pci_bus_id="00000000:3B:00.0",Hostname="{h}"}} {v}\n'
                    for v in (0, 48, 48)
                )
        else:
            return super().fault(kind, h, other)

    def harmless(self, kind, h):
        if kind != "stranded":
            return super().harmless(kind, h)
        if idle := self.s.status().get("ready_spares"):
            row = self.note("stranded", idle[:1], True, ends=True)
            self.s.isolate("stranded", idle[:1], "train")
            time.sleep(15)
            self.s.heal("stranded")
            row["until"] = now()

    def episode(self):
        if "--each" not in sys.argv:
            return super().episode()
        s, began, self.busy = self.s, now(), set()
        kinds = [
            "full",
            "recover",
            "part_stop",
            "replace",
            "peer_link",
            "part_kill",
            "part_stop",
            "flip",
            "empty",
            "part_stop",
            "deaf",
        ]
        if "--trims" in sys.argv:
            kinds = ["recover", "flip", "recover", "empty", "recover", "part_kill"]
            for _ in range(700):
                self.act("resume")
            began = now()
        task = threading.Thread(
            target=self.coordinators, args=(kinds[len(self.episodes) % len(kinds)],), daemon=True
        )
        task.start()
        time.sleep(self.rng.uniform(0, 5))
        kind = self.rng.choice(
            ["same_post", "kill"]
            if EXPIRY
            else ["xid", "dated", "kill", "raise", "gauge", "reboot"]
        )
        self.fault(
            kind,
            "h1"
            if kind == "same_post"
            else self.rng.choice([h for h in s.holders().values() if h]),
            None,
        )
        task.join(150)
        s.need(until(lambda: all(map(s.healthy, s.cs)), 45), "a coordinator stays unhealthy")
        s.need(until(lambda: self.release() or s.whole(8), 70), "the job is not whole")
        self.release()
        self.episodes.append((began, now(), now()))

    def wipe(self, c):
        for each in (self.s.root / c / "data").iterdir():
            shutil.rmtree(each)

    def ask(self, path, body, but):
        def once():
            c, t = random.choice([c for c in self.s.cs if c != but]), now()
            code, data, _ = self.s.call(c, path, body, timeout=25)
            self.changes.append(
                {
                    "t0": t,
                    "t1": now(),
                    "c": c,
                    "path": path,
                    "body": body,
                    "code": code,
                    "said": "" if code == 200 else data[:200].decode(),
                }
            )
            return code == 200

        body["request_id"] = f"m{random.getrandbits(40):x}"
        if not (until(once, 60, 1) and until(once, 30, 1)):  # the second is a retry
            self.problems.append(("L15", now(), f"never taken: {self.changes[-1]}"))

    def coordinators(self, kind):
        s, rng = self.s, self.rng
        kind = rng.choice(NEW) if kind in ("old", "torn", "wipe", "rolling") else kind
        if kind not in NEW:
            return super().coordinators(kind)
        (c, other), seconds = rng.sample(s.cs, 2), rng.uniform(8, 25)
        row = self.note("coordinators_" + kind, [c], seconds=round(seconds))
        if kind in ("deaf", "link", "peer_link"):
            s.cut(
                "cs",
                [c],
                {"deaf": s.all_hosts, "link": rng.sample(s.all_hosts, 2), "peer_link": [other]}[
                    kind
                ],
                "mgmt",
            )
            time.sleep(seconds)
            s.heal("cs")
        elif kind == "part_stop":
            row["part"] = rng.randrange(len(pids := sorted(s.pids(c))))
            s.signal([pids[row["part"]]], signal.SIGSTOP)
            time.sleep(seconds)
            s.signal(pids, signal.SIGCONT)
        elif kind == "full":
            end, filler = now() + seconds, s.root / c / "data/filler"
            while now() < end:
                with contextlib.suppress(OSError), open(filler, "ab", buffering=0) as file:
                    while True:
                        file.write(bytes(1 << 20))
                time.sleep(0.1)
            filler.unlink()
        elif kind == "replace":
            self.ask("/v1/coordinators", {"verb": "retire", "name": c}, c)
            s.kill(c)
            self.wipe(c)
            s.start(c)
            time.sleep(3)
            at = {
                "host": s.ip[c]["mgmt"],
                "port": PORT,
                "api_port": PORT + 1,
                "urgent_ports": [PORT + 6],
                "bulk_ports": [PORT + 2],
            }
            self.ask("/v1/coordinators", {"verb": "add", "name": c, "location": at}, c)
        elif kind == "recover":
            for each in s.cs:
                s.kill(each)
            began = now()
            for each in set(s.cs) - {c}:
                s.start(each)
            time.sleep(6)
            self.outages.append((began, now()))
            self.ask("/v1/recover", {}, c)
            time.sleep(seconds / 3)
            s.start(c)
        else:
            if kind == "part_kill":
                s.signal([rng.choice(s.pids(c))], 9)
                if not until(lambda: not s.pids(c), 10):
                    self.problems.append(
                        ("L9", now(), f"{c} lives on without one of its processes")
                    )
            elif kind == "stutter":
                for _ in range(4):
                    s.signal(s.pids(c), signal.SIGSTOP)
                    time.sleep(rng.uniform(1, 4))
                    s.signal(s.pids(c), signal.SIGCONT)
                    time.sleep(0.1)
            elif kind == "flip" and (
                logs := [f for f in (s.root / c / "data").rglob("*.log") if f.stat().st_size > 200]
            ):
                with contextlib.suppress(OSError), open(f := rng.choice(logs), "r+b") as file:
                    at = rng.randrange(f.stat().st_size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)
                time.sleep(5)
            s.kill(c)
            if kind == "empty":
                self.wipe(c)
            time.sleep(seconds / 3)
            s.start(c)  # on the machine's own uptime, so the first is a reboot
        row["until"] = now()
        s.say(f"over: coordinators {kind}")


def scenario(s, control):
    shape, seed, seconds = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
    drain = json.dumps(["sh", "-c", f'echo "$0 $(date +%s.%N) $1" >> {s.root}/drained'])
    extra = f'[hooks]\nwebhook = "http://10.71.0.250:{PORT + 900}/"\ndrain = {drain}\nmax_drains_per_hour = 1000\n'
    extra += f"[retention]\nkeep_hours = {40 / 3600}\n" * EXPIRY
    s.build(
        **stress.SHAPES[shape],
        resync=30,
        extra=extra,
        agent='logs = ["dcgm.log"]',
        script={"storms": True},
    )
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    for k, h in enumerate(s.all_hosts):
        (s.root / h / "dcgm.log").touch()
        s.env[h] = {
            "LD_PRELOAD": library,
            "FAKETIME": ("+0.05", "-0.05", "+0")[k % 3],
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
    (s.root / "week").mkdir()
    (s.root / "week/firstfault").write_text(
        f'#!/bin/sh\nexec unshare --time --monotonic 604800 {shutil.which("firstfault")} "$@"\n'
    )
    (s.root / "week/firstfault").chmod(0o755)
    for c in s.cs:
        (s.root / c / "data").mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "none", str(s.root / c / "data"))
        s.env[c] = {"PATH": f"{s.root}/week:{os.environ['PATH']}"}
    s.up()
    for c in s.cs:
        del s.env[c]
    load = Wider(s, seed)
    load.changes = []
    load.clients()
    end = now() + seconds
    while now() < end:
        began = now()
        try:
            time.sleep(1) if control else load.episode()
        except Exception as error:
            load.problems.append(("stuck", now(), repr(error)))
            load.episodes.append((began, now(), now()))
            break
    load.on = False
    time.sleep(7)
    read_at = now()
    whole = stress.record(s, load) | {
        "changes": load.changes,
        "keep_s": 40 if EXPIRY else None,
        "read_at": read_at,
    }
    (s.root / "record.json").write_text(json.dumps(whole))
    problems = check.report(whole)
    return problems, f"{len(problems)} violations, of {sorted({p[0] for p in problems})}"


if __name__ == "__main__":
    main(scenario, limit_s=float(sys.argv[3]) + 300)
