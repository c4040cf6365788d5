"""Holds a record of wider.py to the promises that judge.py leaves out, and to judge.py's: check.py RECORD [--doctor].

--doctor edits the record once for each of these checks, and exits 1 if an edit is not caught.
"""

import json
import sys
from collections import Counter

from judge import Judge, asides


class Check(Judge):
    def check_events(self):
        if not self.keep_s:
            yield from super().check_events()
            return
        first = {}
        for p in self.posts:
            first.setdefault(p["id"], p["t0"])
        events = {p["id"]: p["events"] for p in self.acked}
        for x in self.searches:
            if (
                x["code"] == 200
                and x["t"] + 8 < first[x["post"]] + self.keep_s
                and not {*x["got"]} >= {*events[x["post"]]}
            ):
                yield (
                    "E6",
                    x["t"],
                    f"{x['c']} lacks a post of {x['t'] - first[x['post']]:.0f} s ago, after {self.context(x['t'])}",
                )
        young = {
            e
            for id, each in events.items()
            if first[id] > self.read_at - self.keep_s + 10
            for e in each
        }
        yield from (
            ("E6", 0, f"{c} lacks young events")
            for c, f in self.final.items()
            if young - f["events"].keys()
        )

    def check_fatal_posts(self):
        """Each new fatal post convicts, or gets a diagnosis. The same post counts anew once it has expired."""
        last = {}
        for p in (p for p in self.acked if "@" in p["id"]):
            host, before, last[p["id"]] = p["id"].split("@")[1], last.get(p["id"]), p["t1"]
            if before is None or (self.keep_s and p["t0"] - before > 2 * self.keep_s):
                near = [r for r in self.ledger if p["t0"] - 30 < r["t"] < p["t1"] + 60]
                if not any(
                    host
                    in (
                        *r.get("verdict", {}).get("hosts", ()),
                        *dict(asides(r)),
                        *(r["hosts"] if r["type"] == "QueueDiagnosis" else ()),
                    )
                    for r in near
                ):
                    yield "E11", p["t0"], f"post {p['id']} was acknowledged, and did nothing"

    def check_changes(self):
        recorded, done, names = Counter(r["request_id"] for r in self.ledger), set(), {*self.cs}
        for x in self.changes:
            id = f"{x['path'].rpartition('/')[2]}/{x['body']['request_id']}"
            if x["code"] == 200 and recorded[id] != 1:
                yield "L15", x["t0"], f"{id} got 200, and is recorded {recorded[id]} times"
            if x["code"] == 409 and id in done:
                yield "L4", x["t0"], f"the retry of a done change was refused: {x}"
            done |= {id} if x["code"] == 200 else set()
        for r in (r for r in self.ledger if r["type"] == "Coordinators"):
            before, names = names, {*r["members"][1]}
            if before ^ names != {r["name"]}:
                yield "L15", r["t"], f"{before} became {names}"

    def check_rescues(self):
        step = 0
        for r in self.ledger:
            step = (
                r["step"]
                if r["type"] == "Rescue"
                else 0
                if r["type"] in ("Begin", "Healed")
                else step
            )
            if (
                (p := r.get("plan"))
                and p["scope"] == "full"
                and p["trigger"] != "operator"
                and (p["restore"] or (0, 0))[1] < step
            ):
                yield (
                    "P5",
                    r["t"],
                    f"{r['by']} went back to {p['restore']} while step {step} was being saved, after {self.context(r['t'])}",
                )

    def check_stranded(self):
        for x in (x for x in self.truth if x["kind"] == "stranded"):
            for r in (r for r in self.ledger if x["t"] + 5 < r["t"] < x["until"]):
                if x["hosts"][0] in (r.get("plan") or {}).get("moves", {}).values():
                    yield (
                        "H4",
                        r["t"],
                        f"{r['by']} placed the unreachable {x['hosts']}, after {self.context(r['t'])}",
                    )

    def check_a_minority_stops_nothing(self):
        for x in (
            x
            for x in self.truth
            if x["kind"].startswith("coord") and x.get("until", 0) - x["t"] > 12
        ):
            a, b = x["t"] + 4, x["until"]
            if x["kind"] != "coordinators_recover" and not any(
                a < p["t0"] and p["t1"] < b for p in self.acked
            ):
                if sum(a < p["t0"] < b - 3 and p["c"] not in x["hosts"] for p in self.posts) > 1:
                    yield "L5", a, f"nothing was acknowledged during {x}"
            if x["kind"] == "coordinators_full" and any(
                h["c"] in x["hosts"] and h["code"] == 200 and a + 4 < h["t0"] < b - 1
                for h in self.health
            ):
                yield "L9", a, f"{x['hosts']} is healthy on a full disk"


def report(record):
    found = (check := Check(record)).violations()
    for promise, t, text in found:
        print(f"VIOLATION {promise} at {t and t - check.t0:.1f}: {text}")
    print("COUNTS", dict(check.totals()), dict(Counter(x["kind"] for x in check.truth)), flush=True)
    return found


def edits(r):
    moved = next(e for e in r["ledger"] if any((e.get("plan") or {}).get("moves", {}).values()))

    def fault(kind, hosts, t):
        return r["truth"].append(
            {"kind": kind, "hosts": hosts, "t": t, "until": t + 20, "guilty": False, "episode": 0}
        )

    well = next(h for h in r["health"] if h["code"] == 200)
    return {
        "E11": lambda: r["posts"].append(
            r["posts"][0] | {"id": "x@nobody", "code": 200, "events": []}
        ),
        "L15": lambda: r["changes"].append(
            {"path": "/v1/coordinators", "body": {"request_id": "?"}, "code": 200, "t0": 0}
        ),
        "P5": lambda: (
            r["ledger"][moved["slot"] - 1].update(type="Rescue", step=10**6),
            moved["plan"].update(scope="full", trigger="failure"),
        ),
        "H4": lambda: fault(
            "stranded", [h for h in moved["plan"]["moves"].values() if h], moved["t"] - 10
        ),
        "L5": lambda: (
            fault("coordinators_deaf", ["c9"], 1),
            r["posts"].extend([r["posts"][0] | {"t0": 9, "code": 503}] * 2),
        ),
        "L9": lambda: fault("coordinators_full", [well["c"]], well["t0"] - 12),
    }


if __name__ == "__main__":
    text = open(sys.argv[1]).read()
    if "--doctor" not in sys.argv:
        sys.exit(int(bool(report(json.loads(text)))))

    def own(r):
        return {
            v
            for name in vars(Check)
            if name.startswith("check_")
            for v in getattr(Check(r), name)()
        }

    before, missed = own(json.loads(text)), []
    for name in edits(json.loads(text)):
        edits(record := json.loads(text))[name]()
        missed += [name] * (name not in {v[0] for v in own(record) - before})
    print("missed:", missed)
    sys.exit(int(bool(missed)))
