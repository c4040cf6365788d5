"""The audit accepts planned work that was done as promised, and catches each lie about it."""

import math

import pytest

from audit import checks
from tests.audit import sound

# Each generation's steps, with their batches. Batch 3 is put off, and a rollback skips 4 and 5.
STEPS = {
    2: {1: [0, 1], 2: [2]},
    3: {3: [3, 4, 5]},
    4: {4: [6, 7, 8]},
    5: {2: [2, 3, 6], 3: [7, 8, 9]},
    6: {4: [10, 11, 12], 5: [13, 14, 15], 6: [16, 17, 18]},
}


class Work:
    """The sound history, and then a growth, a rollout, a rollback, a second job and a backup."""

    def __init__(self):
        self.notes, self.slots = sound.history(), 5
        self.ask("resize", {"type": "Resize", "size": 3}, replicas=3)
        self.replan(3, "resize", moves={"2": "spare1"}, size=3)
        self.ask("rollout", {"type": "Rollout"}, file="/code/same.py")
        self.replan(4, "rollout")
        back = sound.plan(5, "full", "operator", [0, 1, 2], escalation="operator")
        record = {"type": "Replan", "plan": back | {"rollback": {"step": 1}}}
        self.ask("rollback", record, step=1, skip_batches=[[4, 5]])
        again = {
            "size": 3,
            "restore": [5, 3],
            "moves": {"0": "spare0", "2": "spare1"},
            "parked": [],
        }
        self.commit(self.record(0) | again, "start")
        self.note("action", path="/start", body={"request_id": "start"}, sent_s=60, status=503)
        self.note("digest", rank=2, generation=5, stage=0, state=["1", "abc"])
        for rank in range(3):
            self.note("digest", rank=rank, generation=6, stage=0, state=["6", "def"])
        self.note("rank_start", rank=2, generation=6, host="spare1")
        self.train(STEPS)
        self.note("rolled back", checkpoints={"lineage-2/step-2": "abc"})
        self.note("folder", at_s=70, checkpoints={"lineage-2/step-2": "abc"})
        self.note("whole", at_s=70)
        records = [[n, each["entry"]["wall_ns"]] for n, each in enumerate(self.of("value")[:5])]
        held = {"records": records, "events": list(self.of("post")[0]["answer"]["events"])}
        self.note("backup", node="c0", sent_s=45, code=0, held=held)

    def of(self, kind):
        return [note for note in self.notes if note["kind"] == kind]

    def note(self, kind, **fields):
        self.notes.append({"kind": kind, "at_s": 61, **fields})

    def record(self, slot):
        return self.of("value")[slot]["entry"]["record"]

    def body(self, request_id):
        return next(n["body"] for n in self.of("action") if n["body"]["request_id"] == request_id)

    def commit(self, record, request_id=""):
        entry = {"record": record, "wall_ns": 60 * 10**9, "request_id": request_id, "by": "c0"}
        self.note("value", sha=f"s{self.slots}", entry=entry)
        for read in self.of("ledger"):
            read["shas"].append(f"s{self.slots}")
        self.slots += 1

    def ask(self, verb, record, **fields):
        row = {"slot": self.slots, "outcome": "done", "ended_slot": self.slots + 1}
        self.note(
            "action", path=f"/{verb}", body=fields | {"request_id": verb}, sent_s=60, status=0
        )
        self.note("operation", request_id=verb, due="done", rows=[row])
        self.commit(record, verb)

    def replan(self, epoch, trigger, **rest):
        self.commit({"type": "Replan", "plan": sound.plan(epoch, "partial", trigger, [2], **rest)})

    def evict(self, moves):
        self.ask("evict", {"type": "Evict", "hosts": ["spare1"]}, hosts=["spare1"])
        self.replan(7, "eviction", moves=moves)

    def train(self, steps):
        self.notes = [note for note in self.notes if note["kind"] != "trained"]
        after = {0: 0.0}
        for generation, own in steps.items():
            for step, batches in own.items():
                aim = sum(math.sin(batch + 1) for batch in batches) / len(batches)
                after[step] = after[step - 1] - 0.01 * (after[step - 1] - aim)
                who = {"rank": 2, "generation": generation, "code": "same.py", "counted": True}
                self.note("trained", step=step, batches=batches, weight=after[step], **who)


LIES = {
    "actions: is in 2 slots": lambda w: w.commit(w.record(5), "resize"),
    "scope: epoch 3 touches replicas [2]": lambda w: w.record(5).update(size=4),
    "scope: epoch 3 touches replicas [1]": lambda w: w.record(6)["plan"].update(replicas=[1, 2]),
    "scope: epoch 4 touches": lambda w: w.record(7).update(type="Note"),
    "scope: epoch 7 touches": lambda w: w.replan(7, "rollout"),
    "scope: epoch 7 touches replicas [2]": lambda w: w.replan(7, "script"),
    "places: holds two places": lambda w: w.record(6)["plan"].update(moves={"2": "h1"}),
    "places: epoch 6 starts ranks on h0": lambda w: w.record(10)["moves"].pop("0"),
    "starts: does not hold its place": lambda w: w.of("rank_start")[-1].update(host="h1"),
    "state: twins of stage 0": lambda w: w.notes.remove(w.of("digest")[-1]),
    "operations: was to end as paused": lambda w: w.of("operation")[1].update(due="paused"),
    "operations: is listed as [(5, 'done'), (7,": lambda w: w.of("operation")[0]["rows"].extend(
        w.of("operation")[1]["rows"]
    ),
    "operations: with 3 replicas": lambda w: w.body("resize").update(replicas=4),
    "operations: hold places": lambda w: w.evict({}),
    "codes: trained other.py": lambda w: (
        w.body("rollout").update(file="/other.py"),
        w.of("trained")[-1].update(code="other.py"),
    ),
    "codes: trained numbered.py": lambda w: w.of("trained")[-1].update(code="numbered.py", at_s=71),
    "samples: [2] were trained twice": lambda w: w.train(STEPS | {3: {3: [2, 3, 4, 5]}}),
    "samples: [7] were left out": lambda w: w.train(STEPS | {5: {2: [2, 3, 6], 3: [8, 9]}}),
    "samples: [6] were trained, against": lambda w: w.body("rollback").update(
        skip_batches=[[4, 6]]
    ),
    "weights: twins differ": lambda w: w.notes.append(w.of("trained")[-1] | {"weight": 0.0}),
    "weights: step 6 of lineage 6 is no": lambda w: w.of("trained")[-1].update(batches=[16, 17]),
    "weights: step 1 of lineage 2 is no": lambda w: w.of("trained")[0].update(weight=math.nan),
    "rollbacks: went back to step 2, and on with 2": lambda w: w.body("rollback").update(step=2),
    "rollbacks: first refused": lambda w: w.notes.append(
        w.of("action")[3] | {"status": 409, "answer": ""}
    ),
    "rollbacks: were deleted": lambda w: w.of("folder")[0]["checkpoints"].clear(),
    "backups: lacks 1 records": lambda w: w.of("backup")[0]["held"]["records"].pop(),
    "backups: lacks 1 events": lambda w: w.of("backup")[0]["held"]["events"].pop(),
    "backups: other records": lambda w: w.of("backup")[0]["held"]["records"].append([5, 1]),
    "backups: no backup succeeded": lambda w: w.of("backup")[0].update(code=4),
}


def test_work_that_was_done_as_promised_has_no_violation():
    work = Work()
    work.evict({"2": "spare2"})
    assert checks.violations(work.notes) == []


@pytest.mark.parametrize("lie", LIES)
def test_a_lie_about_planned_work_is_caught_by_its_check(lie):
    work = Work()
    LIES[lie](work)
    check, words = lie.split(": ")
    found = checks.violations(work.notes)
    assert any(text.startswith(f"{check}: ") and words in text for text in found), found
