"""Holds a record.json of soak.py to the promises: check_more.py RECORD...

It adds retention, hooks and moves to check.py, and imports nothing of the product.
"""

import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict

import check


class Check(check.Check):
    def check_events(self):
        """An event must be found for keep_s after its first try began, and never twice."""
        first = {}
        for p in self.posts:
            first.setdefault(p["id"], p["t0"])
        posts = [p for p in self.acked if p["id"][0] == "p"]
        ids = {}
        for p in self.each("acknowledged posts", self.acked):
            if ids.setdefault(p["id"], p["events"]) != p["events"]:
                yield "once", p["t0"], f"post {p['id']} got other ids when sent again"

        def due(a, b):
            kept = (p for p in posts if p["t1"] < a and first[p["id"]] > b - self.keep_s)
            return {e for p in kept for e in p["events"]}

        for x in self.each("unmarked sweeps", (x for x in self.sweeps if x["code"] == 200)):
            want, got = due(x["asked"], x["t1"]), set(x["got"])
            self.counts["events sought in sweeps"] += len(want)
            self.counts["sweeps that showed expiry"] += bool(due(x["asked"], 0) - got)
            if want - got:
                yield "retention", x["t0"], f"{x['c']} lacks {len(want - got)} of {len(want)}"
            if len(got) < len(x["got"]):
                yield "once", x["t0"], f"{x['c']} gave {len(x['got']) - len(got)} events twice"
        for x in self.each("unmarked searches", (x for x in self.searches if x["code"] == 200)):
            is_kept = x["t0"] < first[x["post"]] + self.keep_s - 5
            if is_kept and not set(x["got"]) >= set(ids[x["post"]]):
                yield "search", x["t0"], f"{x['c']} lacks lines of {x['post']}, unmarked"
        for b in self.each("confirmed backups", (b for b in self.backups if b["code"] == 0)):
            lost = due(b["t0"], b["t1"]) - set(b["events"])
            if lost or b["slots"] < bisect_left(self.fold.times, b["t0"]):
                yield "backup", b["t0"], f"{b['c']}'s has {b['slots']} records, lacks {len(lost)}"

    def check_verdicts(self):
        """A bundle that had had its time may be gone from the last replay."""
        for name, t, text in super().check_verdicts():
            gone = {b["n"] for b in self.bundles if "deleted" in b["said"]}
            is_gone = "does not replay" in text and int(text.split()[1]) <= max(gone, default=0)
            if not is_gone:
                yield name, t, text

    def check_bundles(self):
        shas = defaultdict(set)
        for b in self.each("reads of bundles", self.bundles):
            if b["code"] == 200:
                shas[b["n"]].add(b["sha"])
            elif "deleted" in b["said"]:
                self.counts["bundles seen deleted"] += 1
                if b["t1"] < self.rulings[b["n"] - 1]["t"] + self.keep_s:
                    yield "bundles", b["t1"], f"{b['c']} deleted bundle {b['n']} early"
            elif b["code"] not in (0, 503) and not b["stale"]:
                yield "bundles", b["t1"], str(b)
        yield from (("bundles", 0, f"bundle {n} differs") for n in shas if len(shas[n]) > 1)

    def check_hooks(self):
        ids, done = (
            defaultdict(set),
            {x["id"] for x in self.calls + self.drains if x["code"] in (0, 200)},
        )
        for x in self.each("calls of the webhook", self.calls):
            if x["key"] != x["id"]:
                yield "hooks", x["t"], f"two ids in one call: {x}"
            if x["number"]:
                ids[x["number"], x["over"]].add(x["id"])
            paged = [
                y["t"]
                for y in self.calls
                if y["id"] == x["id"].removesuffix("-over") and y["code"] == 200
            ]
            if x["over"] and min(paged, default=check.INF) > x["t0"]:
                yield "hooks", x["t"], f"{x['id']} came before its page"
        yield from (("hooks", 0, f"{k} has ids {v}") for k, v in ids.items() if len(v) > 1)
        notes = [r for r in self.ledger if r["type"] == "Note" and r["topic"] == "hook"]
        for r in self.each("settled hooks", notes):
            outcome, name = r["text"].split()[:2]
            self.counts[f"hooks {outcome}"] += 1
            if outcome == "delivered" and name not in done:
                yield "hooks", r["t"], f"{name} is recorded as delivered, and was not"
        rows = next((f["incidents"] for f in self.final.values() if f["incidents"]), [])
        for row in self.each("recoveries", (x for x in rows if x["status"] == "recovered")):
            is_old = self.rulings[row["number"] - 1]["t"] < self.ended - 120
            if is_old and not ids[row["number"], True] & done:
                yield "hooks", 0, f"incident {row['number']} was never said to be over"
        spans = defaultdict(list)
        for r in self.ledger:
            for host, why in check.asides(r):
                if why["standing"] == "quarantined":
                    later = (x for x in self.ledger[r["slot"] :] if x["type"] == "Release")
                    end = next((x["t"] for x in later if host in x["hosts"]), self.ended)
                    spans[host].append((r["t"], end))
        for host, (a, b) in self.each("quarantines", ((h, x) for h in spans for x in spans[h])):
            ran = [x for x in self.drains if x["host"] == host and a - 1 < x["t0"] < b + 1]
            capped = any(
                r["text"].startswith(f"capped drain-{host}-") and a < r["t"] < b + 1 for r in notes
            )
            waived = sum(y - x + 5 for x, y in self.outages if x < b and y > a)
            if len({x["id"] for x in ran}) > 1:
                yield "hooks", a, f"one quarantine of {host} had two ids"
            if not (ran or capped) and b - a - waived > 20:
                yield "hooks", a, f"{host} was quarantined for {b - a:.0f} s with no drain"
        for x in self.each("drains", self.drains):
            if not any(a - 2 < x["t0"] < b + 3 for a, b in spans[x["host"]]):
                yield "hooks", x["t0"], f"{x['host']} was drained while not quarantined"

    def check_moves_of_coordinators(self):
        for x in self.each("moves of coordinators", self.moves):
            if x["code"]:
                yield "membership", x["t0"], f"the move of {x['c']} failed: {x['said']}"
        for x in self.each("reads at old addresses", self.former_reads):
            if not x["stale"] and x["slot"] < bisect_left(self.fold.times, x["t0"]):
                yield "freshness", x["t0"], f"{x['c']} gave slot {x['slot']} unmarked"


def report(record, totals=None):
    check.Check = Check
    return check.report(record, totals)


if __name__ == "__main__":
    totals, bad = Counter(), 0
    for path in sys.argv[1:]:
        with open(path) as file:
            bad += len(report(json.load(file), totals))
    print("TOTALS", dict(sorted(totals.items())))
    sys.exit(int(bad > 0))
