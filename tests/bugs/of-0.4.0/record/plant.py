"""Shows that check.py can fail: plant.py RECORD...

It plants one error at a time in a copy of each record. The named check must then give a violation
that the record did not have. Exits 1 if some error is never caught.
"""

import json
import sys
from collections import Counter

from check import Check

PLANTS = {}


def plant(check):
    return lambda f: PLANTS.setdefault(f.__name__, (check, f))


def first(items, **wanted):
    return next(x for x in items if all(x.get(k) == v for k, v in wanted.items()))


def plans(r, **wanted):
    return [
        x
        for x in r["ledger"]
        if x.get("plan") and all(x["plan"][k] == v for k, v in wanted.items())
    ]


def step(r):
    """All ranks' rows of an early step."""
    row = first(r["journal"], ev="step", n=3)
    return [
        x
        for x in r["journal"]
        if x["ev"] == "step" and x["n"] == 3 and x["finger"] == row["finger"]
    ]


def fresh_read(r):
    return [
        x for x in r["reads"] if not x["stale"] and x["condition"] == "training" and x["slot"] > 20
    ][20]


def lose(rows, event):
    rows[:] = [x for x in rows if event not in (x, x[0])]


@plant("durability")
def an_acknowledged_event_is_lost(r):
    lose(r["final"]["c3"]["events"], first(r["posts"], code=200)["events"][0])


@plant("once")
def an_event_is_stored_twice(r):
    r["final"]["c1"]["events"].append(["another id", first(r["posts"], code=200)["lines"][0]])


@plant("delivery")
def a_kernel_line_is_lost(r):
    r["lines"].append([1e12, "h0", "never stored"])


@plant("search")
def an_unmarked_search_is_short(r):
    first(r["searches"], code=200)["got"].clear()


@plant("backup")
def a_backup_lacks_an_event(r):
    lose(first(r["backups"], code=0)["events"], first(r["posts"], code=200)["events"][0])


@plant("backup")
def a_backup_lacks_records(r):
    first(r["backups"], code=0)["slots"] = 1


@plant("agreement")
def a_slot_has_two_values(r):
    r["copies"].append(["c4", 5, "another", r["t0"] + 1e4])


@plant("actions")
def a_retry_counts_twice(r):
    first(r["ledger"], type="Healed")["request_id"] = first(
        r["ledger"], type="Release", automatic=False
    )["request_id"]


@plant("actions")
def a_confirmed_request_is_missing(r):
    r["ledger"][first(r["actions"], code=200, verb="evict")["slot"]]["request_id"] = None


@plant("actions")
def a_resize_has_another_size(r):
    first(r["actions"], code=200, verb="resize")["body"]["replicas"] += 1


@plant("refusal")
def a_refused_request_is_carried_out(r):
    done = first(r["actions"], code=200, verb="evict")
    for a in (a for a in r["actions"] if a["id"] == done["id"]):
        a["code"] = 409


@plant("crash")
def a_read_gets_500(r):
    r["others"][5]["code"] = 500


@plant("freshness")
def a_stale_read_is_unmarked(r):
    fresh_read(r)["slot"] = 2


@plant("quorum")
def something_is_confirmed_with_no_majority(r):
    r["outages"].append([r["t0"] + 40, r["t0"] + 60])


@plant("innocence")
def a_sound_host_is_named(r):
    first(r["ledger"], type="Ruling")["verdict"]["findings"][0] |= {
        "hosts": ["sound"],
        "outcome": "attributed",
    }


@plant("claim")
def an_origin_is_called_broken(r):
    first(r["ledger"], type="Ruling")["verdict"]["findings"][0] |= {
        "hosts": ["sound"],
        "claim": "fault",
    }


@plant("certificate")
def a_verdict_has_no_proof(r):
    first(r["ledger"], type="Ruling")["verdict"]["findings"][0]["proof"] = None


@plant("replay")
def a_verdict_changes(r):
    first(r["verdicts"], code=200)["sha"] = "another"


@plant("replay")
def a_bundle_replays_otherwise(r):
    r["replays"]["1"]["sha"] = "another"


@plant("hooks")
def no_webhook_comes(r):
    r["hooks"].clear()


@plant("minute")
def a_fault_gets_no_verdict(r):
    r["truth"].append(
        {"kind": "xid", "hosts": ["unnamed"], "guilty": True, "t": r["t0"] + 30, "episode": 0}
    )


@plant("closings")
def an_incident_stays_open(r):
    r["final"]["c0"]["incidents"][0]["closed"] = ""


@plant("costs")
def a_settled_cost_differs(r):
    next(x for x in r["final"]["c2"]["incidents"] if x["cost"] and x["cost"]["settled"])["cost"][
        "lost_s"
    ] += 1


@plant("aside")
def a_sound_host_is_struck(r):
    next(x for x in plans(r) if x["plan"]["closings"])["plan"]["closings"][0]["struck"] = ["sound"]


@plant("sit_outs")
def a_sound_replica_sits_out(r):
    first(r["ledger"], type="SitOut")["replicas"] = [0, 1, 2, 9]


@plant("barred")
def an_evicted_host_gets_a_place(r):
    plan = next(
        x for x in plans(r, trigger="failure", scope="partial") if any(x["plan"]["moves"].values())
    )
    r["ledger"][plan["slot"] - 1] |= {
        "type": "Evict",
        "hosts": list(plan["plan"]["moves"].values()),
    }


@plant("places")
def a_host_has_two_places(r):
    plans(r)[0]["plan"]["moves"] |= {"0": "h1", "1": "h1"}


@plant("epochs")
def an_epoch_has_two_plans(r):
    plans(r)[1]["plan"]["epoch"] -= 1


@plant("paused")
def a_plan_comes_while_paused(r):
    r["ledger"][plans(r, trigger="failure")[0]["slot"] - 1]["type"] = "Pause"


@plant("escalation")
def a_full_restart_has_no_reason(r):
    plans(r, scope="full")[0]["plan"]["escalation"] = None


@plant("scope")
def a_plan_touches_a_sound_replica(r):
    plans(r, trigger="failure", scope="partial")[0]["plan"]["replicas"].append(9)


@plant("scope")
def a_resize_restarts_a_replica_that_stays(r):
    plans(r, trigger="resize")[0]["plan"]["replicas"].append(0)


@plant("scope")
def a_plan_moves_a_replica_that_it_does_not_restart(r):
    plans(r, trigger="resize")[0]["plan"]["moves"]["0"] = "elsewhere"


@plant("starts")
def a_generation_starts_twice(r):
    r["journal"].insert(0, dict(first(r["journal"], ev="start")))


@plant("fencing")
def a_replaced_rank_trains_on(r):
    plan = plans(r, trigger="failure", scope="partial")[0]
    old = dict(
        step(r)[0],
        gen=plan["plan"]["epoch"] - 1,
        replica=plan["plan"]["replicas"][0],
        t=plan["t"] + 9,
    )
    r["journal"][-1:-1] = [old, old]


@plant("state")
def twins_differ(r):
    step(r)[1]["w"] += 1e-12


@plant("state")
def the_optimizer_loses_its_momentum(r):
    for row in step(r):
        row["w"] += 1e-6


@plant("batches")
def a_batch_is_trained_twice(r):
    for row in step(r):
        row["finger"][1] += 1 - (row["marks"][0] + 1) ** 2
        row["marks"][0] = 0


@plant("batches")
def a_batch_is_skipped(r):
    for row in step(r):
        row["finger"][1] += (row["marks"][-1] + 61) ** 2 - (row["marks"][-1] + 1) ** 2
        row["marks"][-1] += 60


@plant("samples")
def a_sample_is_trained_twice(r):
    earlier = first(r["journal"], ev="step", n=2)["samples"][0]
    for row in step(r):
        row["samples"][0] = earlier


@plant("restores")
def a_rollback_loads_another_step(r):
    for x in plans(r, is_rollback=True):
        x["plan"]["restore"][1] -= 10


@plant("resumes")
def a_start_loses_a_checkpoint(r):
    for x in r["ledger"]:
        if x["type"] == "End" and x["checkpoint"]:
            x["checkpoint"][1] += 10


@plant("ends")
def a_stop_saves_too_little(r):
    first(r["ledger"], type="End", request_id="", reason="stopped")["checkpoint"] = [0, 0]


@plant("pruned")
def a_checkpoint_from_before_a_rollback_is_pruned(r):
    plans(r, is_rollback=True)[0]
    r["folders"].append(
        {"t": 1e12, "came": [], "went": [name for x in r["folders"] for name in x["came"]][:1]}
    )


@plant("status")
def status_hides_a_pause(r):
    fresh_read(r)["paused"] ^= True


@plant("status")
def status_gives_a_step_that_was_not_trained(r):
    fresh_read(r)["step"] += 5000


@plant("strength")
def a_planned_move_leaves_a_step_short(r):
    for row in r["journal"] if not r["script"].get("batches") else iter(()).__next__():
        if row["ev"] == "step" and any(
            x["type"] == "Leave" and 0 < row["t"] - x["t"] < 1 for x in r["ledger"]
        ):
            row["marks"] = row["marks"][:-1] or [0, 0]


if __name__ == "__main__":
    caught, tried = Counter(), Counter()
    for path in sys.argv[1:]:
        text = open(path).read()
        known = set(Check(json.loads(text)).violations())
        for name, (check, f) in PLANTS.items():
            if caught[name]:
                continue
            try:
                f(record := json.loads(text))
            except (StopIteration, IndexError, KeyError):
                continue  # this record has nothing of that kind
            tried[name] += 1
            caught[name] += any(v[0] == check for v in set(Check(record).violations()) - known)
    missed = [name for name in PLANTS if not caught[name]]
    print(
        f"{len(PLANTS) - len(missed)} of {len(PLANTS)} planted errors were caught; missed {[(n, tried[n]) for n in missed]}"
    )
    sys.exit(int(bool(missed)))
