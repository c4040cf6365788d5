"""load.py with retention, thinning, failing hooks and `coordinators move`. Writes record.json.

    KEEP=FOLDER soak.py SHAPE SEED SECONDS COORDINATORS [--control]

check_more.py holds the record to the promises. --control has no operators and no faults.
"""

import http.server
import json
import random
import signal
import sys
import threading
import time
import traceback

import check_more
import load as base
from lab import HERE, PORT, XID, main, now, until

KEEP_S = 45


class Soak(base.Load):
    HOOK_PORT = 901  # the base's receiver is not used
    LISTS = (*base.Load.LISTS, "sweeps", "bundles", "calls", "moves", "former_reads")

    def clients(self):
        super().clients()
        s, soak = self.s, self

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                code, began = random.choice([200, 200, 200, 500]), now()
                time.sleep(random.choice([0, 0, 1, 3]))
                about = body["incident"] or body["recovered"] or {}
                row = {
                    "t0": began,
                    "t": now(),
                    "id": body["id"],
                    "code": code,
                    "text": body["text"][:200],
                }
                row |= {"key": self.headers["Idempotency-Key"], "number": about.get("number")}
                soak.calls.append(row | {"over": bool(body["recovered"])})
                if code == 200:
                    soak.hooks.append(row | {"incident": (body["incident"] or {}).get("number")})
                self.send_response(code)
                self.end_headers()

            def log_message(self, *args):
                pass

        def sweeper():
            time.sleep(3)
            c, began = random.choice(s.cs), now()
            found, code, asked = self.pages(c, "text=monitor+sample")
            got = [e["id"] for e in found]
            self.sweeps.append(
                {"c": c, "t0": began, "asked": asked, "t1": now(), "code": code, "got": got}
            )

        def bundler():
            time.sleep(1)
            if count := len(s.records("Ruling")):
                c, n = random.choice(s.cs), random.randint(max(1, count - 6), count)
                code, data, stale = s.call(c, f"/v1/incidents/{n}/bundle")
                row = {
                    "c": c,
                    "n": n,
                    "t1": now(),
                    "code": code,
                    "stale": stale,
                    "sha": base.sha(data),
                }
                self.bundles.append(row | {"said": data[:200].decode() if code != 200 else ""})

        def filler():
            """Fills volumes, so that bundles are deleted. An idle host's repeated eviction."""
            time.sleep(0.03 if self.on else 1)
            if self.on and len(s.ledger) < 2300 and "--fill" in sys.argv:
                body = {"request_id": f"load{now()}"}
                s.call(random.choice(s.cs), "/v1/actions/resume", body)

        def former():
            time.sleep(0.5)
            for m in s.formers[-2:]:
                t = now()
                code, data, stale = s.call(m, "/v1/status", timeout=1)
                if code == 200:
                    slot = json.loads(data)["slot"]
                    self.former_reads.append({"c": m, "t0": t, "slot": slot, "stale": stale})

        server = http.server.ThreadingHTTPServer(("10.71.0.250", PORT + 900), Hook)
        server.handle_error = lambda *args: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for f in (sweeper, bundler, filler, former):
            s.loop(f)

    def operator(self, kind):
        if kind != "spare_xid":
            return super().operator(kind)
        if h := self.claim(self.s.status().get("ready_spares", [])[1:]):
            self.note("posted", [h], True)
            id = f"x{now()}"
            line = time.strftime("%Y-%m-%dT%H:%M:%S+00:00 ", time.gmtime()) + XID
            until(lambda: self.post(h, [line], id), 40)
            time.sleep(8)

    def replace_coordinator(self):
        """Moves one as the manual says, with its old process running, paused or dead."""
        s, rng = self.s, self.rng
        c, fate = rng.choice(s.cs), rng.choice(["runs", "runs", "dead", "paused", "restarts"])
        self.note("coordinators_move", [c], fate=fate)
        self.down.add(c)
        old = s.new_machine_for(c)
        if fate == "dead":
            s.kill(old)
        elif fate == "paused":
            s.signal(s.pids(old), signal.SIGSTOP)
        until(lambda: s.call(c, "/v1/status")[0] == 200, 30)
        time.sleep(rng.choice([0, 2, 6]))
        began = now()
        for _ in range(5):
            code, said = s.cli("coordinators", "move", c, "--wait", 60, timeout=120)
            if not code:
                break
        self.moves.append({"c": c, "t0": began, "t1": now(), "code": code, "said": said[-300:]})
        s.copy_the_file()
        s.signal(s.pids(old), signal.SIGCONT)
        if fate == "restarts":
            s.kill(old)
            s.start(old)
        time.sleep(rng.choice([1, 6, 10]))
        s.kill(old)
        self.down.discard(c)

    def coordinators(self, kind):
        if len(self.s.cs) == 5:
            return super().coordinators(kind)
        s, c = self.s, self.rng.choice(["c0", *self.s.cs])
        how = self.rng.choice(["kill", "kill", "empty", "stop", "cut"])
        self.note("coordinators_" + how, [c])
        self.down.add(c)
        if how == "cut":
            s.isolate("cs", [c], "mgmt")
        s.signal(s.pids(c) if how == "stop" else [], signal.SIGSTOP)
        if how in ("kill", "empty"):
            s.kill(c)
        if how == "empty":
            base.shutil.rmtree(s.root / c / "data")
        time.sleep(self.rng.uniform(1, 12))
        s.heal("cs")
        s.start(c) if how in ("kill", "empty") else s.signal(s.pids(c), signal.SIGCONT)
        self.down.discard(c)


def scenario(s, control):
    shape, seed, seconds = dict(base.SHAPES[sys.argv[1]]), int(sys.argv[2]), float(sys.argv[3])
    shape["script"] |= {"storms": True}
    drain = json.dumps(["env", "-u", "LD_PRELOAD", "python", str(HERE / "drain.py"), str(s.root)])
    extra = f'[hooks]\nwebhook = "http://10.71.0.250:{PORT + 900}/"\ndrain = {drain}\n'
    extra += "max_drains_per_hour = 12\ntimeout_s = 6\n"
    extra += f"[retention]\nkeep_hours = {KEEP_S / 3600}\nledger_gib = 0.00001\n"
    s.build(**{"n": int(sys.argv[4]), "resync": 30, "timeout": 15} | shape, extra=extra)
    base.REQUESTS += ["retire"] * 20 + ["spare_xid"] * 6
    soak = Soak(s, seed)
    s.set_clocks(s.cs + s.all_hosts)
    for m in s.cs + s.all_hosts:
        s.skew(m, soak.rng.choice([0, 0.05, -0.05, 2, -2, 40, -40]))
    s.up()
    soak.clients()
    end = now() + seconds
    while now() < end and not (s.root / "enough").exists():
        began = now()
        try:
            time.sleep(1) if control else soak.episode()
        except Exception as error:
            traceback.print_exc()
            soak.problems.append(("completion", now(), repr(error)))
            soak.episodes.append((began, now(), now()))
            break
    soak.on = False
    time.sleep(15)
    whole, drains = soak.record(), s.root / "drains.jsonl"
    lines = drains.read_text().splitlines() if drains.exists() else []
    whole |= {"keep_s": KEEP_S, "ended": now(), "drains": list(map(json.loads, lines))}
    (s.root / "record.json").write_text(json.dumps(whole))
    found = check_more.report(whole)
    return found, f"{len(found)} violations, of {sorted({p[0] for p in found})}"


if __name__ == "__main__":
    main(scenario, limit_s=float(sys.argv[3]) + 500)
