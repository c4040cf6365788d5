"""A small history in which every promise holds, for tests to tell one lie in.

Two replicas of one rank. h0's GPU dies and spare0 takes its place; later an operator restarts all.
"""

import json

JOB = {"tp": 1, "pp": 1, "dp": 2, "layout": "replica_major", "ranks_per_host": 1}
JOB |= {"elastic": True, "timing": {"step_s": 1, "collective_timeout_s": 10}}
JOB |= {"policy": {"sit_out": True, "max_strikes": 3}}
FINDING = {"rule": "fatal_record", "hosts": ["h0"], "sound_hardware": False}
FINDING |= {"proof": {"shape": "record"}, "chain": [{"host": "h0"}]}
COST = {"lost_s": 0.5, "replica_steps_dropped": 2, "settled": True}


def _plan(epoch, scope, trigger, replicas, **rest):
    blank = {"reason": "why", "escalation": None, "parked": [], "moves": {}, "incidents": []}
    blank["restore"] = None
    return blank | {"epoch": epoch, "scope": scope, "trigger": trigger, "replicas": replicas} | rest


def closing(how="confirmed", standing="quarantined", **rest):
    aside = {"h0": {"standing": standing}}
    return {"incident": 1, "how": how, "aside": aside, "struck": [], "clears": []} | rest


def _ledger():
    verdict = {"outcome": "attributed", "hosts": ["h0"], "summary": "h0", "findings": [FINDING]}
    partial = _plan(1, "partial", "failure", [0], moves={"0": "spare0"}, incidents=[1])
    partial["closings"] = [closing()]
    ruling = {"verdict": verdict, "bundle": "b", "plan": partial, "held": ""}
    full = _plan(2, "full", "operator", [0, 1], escalation="operator")
    return [
        (0, "", {"type": "Begin", "job": JOB | {"hosts": ["h0", "h1"], "min_replicas": 1}}),
        (1, "", {"type": "Healed", "replicas": [0, 1]}),
        (11, "", {"type": "Ruling", **ruling}),
        (12, "", {"type": "Healed", "replicas": [0]}),
        (30, "restart/r", {"type": "Replan", "plan": full}),
    ]


def history():
    notes = []

    def note(kind, at_s, **fields):
        notes.append({"kind": kind, "at_s": at_s, **fields})

    note("goal", 0, failures=1, needs=["dwindled"], coordinators=["c0", "c1"], is_healthy=False)
    note("failure", 10, what="gpu fatal", target="h0", rank=0, generation=0, blameworthy=True)
    note("whole", 13)
    note("outage", 25, from_s=20)
    note("dwindled", 35, from_s=14, excused_s=18, restarts_s=[25])
    note("storm", 10, host="h1", first=0, count=100)
    for slot, (at_s, request_id, record) in enumerate(_ledger()):
        entry = {"record": record, "wall_ns": at_s * 10**9, "request_id": request_id, "by": "c0"}
        note("value", at_s + 0.5, sha=f"s{slot}", entry=entry)
    told = {"entry": {"slot": 4, "wall_ns": 30 * 10**9, "kind": "replan"}}
    asked = {"path": "/v1/actions/restart", "body": {"request_id": "r"}}
    note("action", 31, sent_s=29, status=200, answer=told, **asked)
    events = {f"h1/a/b{n}": [f"line {n}"] for n in range(10)}
    body = {"id": "p", "lines": [line for (line,) in events.values()]}
    for at_s in (3, 4):
        answer = {"events": list(events)}
        note(
            "post", at_s, sent_s=at_s - 0.5, path="/v1/events", body=body, status=200, answer=answer
        )
    ruling = _ledger()[2][2]
    verdict = json.dumps(ruling["verdict"])
    note("replay", 50, number=1, output=verdict, code=0, error="")
    for node in ("c0", "c1"):
        said = {"condition": "training", "members": ["c0", "c1"]}
        note("status", 41, sent_s=40, node=node, slots=5, stale=False, **said)
        note("ledger", 50, node=node, since=0, shas=[f"s{n}" for n in range(5)], final=True)
        note("incident", 50, node=node, number=1, verdict=verdict, bundle="b", plan=ruling["plan"])
        note("costs", 50, sent_s=49, node=node, stale=False, costs=[[1, COST]], final=True)
        note("stored", 50, node=node, events=events, storm_missing=[])
    # Each process, with the epoch of each step that it applied.
    for host, rank, generation, steps in (
        ("h0", 0, 0, {1: 0, 2: 0}),
        ("h1", 1, 0, {1: 0, 2: 0, 3: 1, 4: 1, 5: 1}),
        ("spare0", 0, 1, {5: 1}),
        ("spare0", 0, 2, {1: 2}),
        ("h1", 1, 2, {1: 2}),
    ):
        who = {"host": host, "rank": rank, "generation": generation}
        note("rank_start", 0, **who)
        for step, epoch in steps.items():
            note("step", 39, step=step, epoch=epoch, batches=2 * step, **who)
    for rank in (0, 1):
        note("digest", 45, rank=rank, stage=0, state=["1", "abc"])
    note("finished", 46)
    return json.loads(json.dumps(notes))  # So that no two notes share a part.
