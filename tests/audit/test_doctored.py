"""Each of the audit's checks fails on a history with one lie in it."""

import itertools
from statistics import fmean

import pytest

from audit import checks
from audit.counting import mark
from tests.audit import sound


class Doctor:
    def __init__(self):
        self.notes = sound.history()

    def last(self, kind):
        return [note for note in self.notes if note["kind"] == kind][-1]

    def change(self, kind, **fields):
        self.last(kind).update(fields)

    def add(self, kind, **fields):
        self.notes.append(self.last(kind) | fields)

    def drop(self, kind):
        self.notes = [note for note in self.notes if note["kind"] != kind]

    def entry(self, slot):
        return next(note["entry"] for note in self.notes if note.get("sha") == f"s{slot}")

    def plan(self, slot, **fields):
        self.entry(slot)["record"]["plan"].update(fields)

    def closes(self, *closings):
        self.plan(2, closings=list(closings))

    def finding(self, **fields):
        self.entry(2)["record"]["verdict"]["findings"][0].update(fields)

    def sit_out(self, replica):
        """In the place of the first `Healed`, just after h0's fault."""
        record = {"type": "SitOut", "replicas": [replica], "reason": "why"}
        self.entry(1).update(record=record, wall_ns=10.5e9)

    def record(self, slot, kind, **fields):
        self.entry(slot).update(record={"type": kind, **fields})

    def cost_later(self, cost):
        self.add("costs", sent_s=60, at_s=61, costs=[[1, cost and sound.COST | cost]])

    def retire(self, *left):
        """An operator asks for c1 to be retired, in slot 3."""
        self.add("action", status=503, body={"request_id": "x", "verb": "retire", "name": "c1"})
        self.record(3, "Coordinators", members=["members", list(left), 0, {}])
        self.entry(3).update(request_id="coordinators/x")

    def back_up(self, code=0, slots=5, **held):
        records = [[slot, self.entry(slot)["wall_ns"]] for slot in range(slots)]
        held = {"records": records, "events": list(self.last("stored")["events"])} | held
        note = {"kind": "backup", "node": "c0", "sent_s": 60, "at_s": 61, "code": code}
        self.notes.append(note | {"held": held})

    def unchanged(self):
        self.entry(0)["record"]["job"].update(elastic=False)

    def trains(self, *steps, total=0, mean=None):
        """Each step is its replicas' shares. Of three replicas, one is a standby."""
        self.entry(0)["record"]["job"].update(dp=3, standby=1)
        self.change("goal", global_batches=total)
        for (number, shares), rank in itertools.product(enumerate(steps), range(3)):
            right = fmean(mark(batch) for share in shares for batch in share)
            said = {"number": number, "shares": shares, "mean": mean or right}
            self.notes.append({"kind": "trained", "at_s": 1, "rank": rank, "generation": 0, **said})

    def step_steadily(self):
        for tenth in range(340, 440, 2):
            self.add("step", at_s=tenth / 10, step=tenth)

    def kill_twice(self, finding, clears):
        """Rank 0 is killed as it starts, on h0 and then on spare0. The second gets `finding`."""
        self.change("failure", what="rank killed")
        self.add("failure", at_s=11.5, target="spare0", generation=1)
        self.notes = [n for n in self.notes if n["kind"] != "step" or n["rank"] != 0]
        verdict = {"outcome": "", "summary": "", "hosts": finding["hosts"], "findings": [finding]}
        closings = [sound.closing(incident=2, aside={}, clears=clears)]
        ruling = {"type": "Ruling", "verdict": verdict, "held": "why", "closings": closings}
        self.entry(3).update(record=ruling)


FOLLOWED = {"rule": "recurring_error", "hosts": [], "ranks": [0]}
SPARE_BLAMED = sound.FINDING | {"hosts": ["spare0"]}
FIVE_ASIDE = {f"h{n}": {"standing": "quarantined"} for n in range(5)}
OLD_RANK = {"host": "h0", "rank": 0, "generation": 0}
REPEAT = {"kind": "repeat", "host": "spare0", "at_s": 0.0}
SECOND_ANSWER = {"scope": "partial", "trigger": "failure", "incidents": [1]}
LIES = {
    "batches: is not that of its batches": lambda d: d.trains([[0], [1]], mean=1.5),
    "batches: [1] were trained twice": lambda d: d.trains([[0], [1]], [[1], [2]]),
    "batches: were never trained": lambda d: d.trains([[0], [1]], [[6], [7]]),
    "batches: [1] were never": lambda d: d.trains([[0], [2]], [[3], [4]], [[5], [6]]),
    "batches: not the next 2": lambda d: d.trains([[0], [2]], total=2),
    "strength: trained [2]": lambda d: d.trains([[0], [1]], [[2]]),
    "strength: had the shares": lambda d: d.trains([[0], [1]], [[2, 3]], total=2),
    "durability: lost": lambda d: d.last("stored")["events"].pop("h1/a/b3"),
    "durability: changed": lambda d: d.last("stored")["events"].update({"h1/a/b3": ["other"]}),
    "durability: doubled": lambda d: d.last("stored")["events"]["h1/a/b3"].append("line 3"),
    "durability: acknowledged as": lambda d: d.last("post")["answer"]["events"].reverse(),
    "delivery: lacks 1 storm": lambda d: d.change("stored", storm_missing=[7]),
    "innocence: had no fault": lambda d: d.change("failure", target="h1"),
    "innocence: names ['h0']": lambda d: d.change("failure", at_s=11.5),
    "innocence: which had no": lambda d: d.change("failure", blameworthy=False),
    "innocence: incident 1 names": lambda d: d.change("whole", at_s=10.5),
    "innocence: is attributed, with hosts []": lambda d: d.entry(2)["record"]["verdict"].update(
        hosts=[]
    ),
    "innocence: h0": lambda d: d.change("failure", what="rank paused briefly", blameworthy=False),
    "notes: no effect": lambda d: d.change(
        "failure", what="fatal record of another GPU", rank=None
    ),
    "once: epochs [1, 2]": lambda d: d.plan(4, **SECOND_ANSWER),
    "once: fatal) caused the plans": lambda d: (
        d.closes(sound.closing() | {"rest": ["h1"]}),
        d.plan(4, **SECOND_ANSWER, closings=[sound.closing()]),
    ),
    "once: (gpu fatal) caused": lambda d: (
        d.closes(sound.closing() | {"rest": ["h0"]}),
        d.plan(4, **SECOND_ANSWER),
    ),
    "once: leaves no fewer": lambda d: (
        d.closes(sound.closing() | {"rest": ["h1"]}),
        d.plan(4, **SECOND_ANSWER, closings=[sound.closing(aside={}) | {"rest": ["h1"]}]),
    ),
    "once: verdicts [1, 2]": lambda d: d.record(
        3, "Ruling", verdict=d.entry(2)["record"]["verdict"], held="why"
    ),
    "recurrence: but none did": lambda d: d.finding(**FOLLOWED),
    "recurrence: 1 was not cleared": lambda d: d.kill_twice(FOLLOWED, clears=[]),
    "recurrence: one in healing": lambda d: (
        d.kill_twice(FOLLOWED, clears=[1]),
        d.add("step", **OLD_RANK),
    ),
    "recurrence: blames spare0": lambda d: d.kill_twice(SPARE_BLAMED, clears=[]),
    "replay: other bytes": lambda d: d.change("replay", output=d.last("replay")["output"] + " "),
    "replay: not the ledger's": lambda d: d.change("incident", bundle="other"),
    "replay: could not be replayed": lambda d: d.drop("replay"),
    "certificates: does not pass": lambda d: d.change("replay", code=1, error="not proved"),
    "certificates: with no proof": lambda d: d.finding(proof=None),
    "certificates: with no chain": lambda d: d.finding(chain=[{"host": "h1"}]),
    "certificates: only 9.9 s": lambda d: d.finding(rule="hang", proof={"window_s": 9.9}),
    "certificates: only 9.8 s": lambda d: (
        d.entry(2)["record"]["verdict"].update(provisional=True),
        d.finding(rule="hang", proof={"shape": "stop", "window_s": 9.8}),
    ),
    "certificates: only 3.5 s": lambda d: d.finding(
        rule="silent_host", early=True, proof={"shape": "outage", "window_s": 3.5}
    ),
    "certificates: acts on a stall of only 45": lambda d: (
        d.entry(0)["record"]["job"]["timing"].update(collective_timeout_s=600),
        d.finding(rule="hang", early=True, proof={"window_s": 45.0}),
    ),
    "follow_ups: slot 1": lambda d: d.record(1, "FollowUp", incident=1),
    "follow_ups: slot 4": lambda d: [d.record(n, "FollowUp", incident=1) for n in (3, 4)],
    "agreement: slot 2 is": lambda d: d.add("ledger", since=2, shas=["s3"], final=False),
    "agreement: ends with 4 slots": lambda d: d.last("ledger")["shas"].pop(),
    "freshness: went back": lambda d: d.change("status", slots=4),
    "actions: something else": lambda d: d.last("action")["answer"]["entry"].update(slot=3),
    "actions: in 2 slots": lambda d: d.entry(3).update(request_id="restart/r"),
    "actions: was refused": lambda d: d.change("action", status=409),
    "actions: refused, and is in": lambda d: d.change("action", status=425),
    "membership: into ['c1']": lambda d: d.retire("c1"),
    "membership: into []": lambda d: d.retire(),
    "membership: for None": lambda d: (d.retire("c0"), d.drop("action")),
    "membership: proposed by c1": lambda d: (d.retire("c0"), d.entry(4).update(by="c1")),
    "membership: confirmed that the coordinators are ['c0', 'c1']": lambda d: d.retire("c0"),
    "quorum: a request": lambda d: d.change("action", sent_s=21, at_s=22),
    "quorum: a post": lambda d: d.change("outage", from_s=2, at_s=3.2),
    "quorum: a read": lambda d: d.change("status", sent_s=21, at_s=22),
    "quorum: an entry": lambda d: d.change("outage", from_s=10.5, at_s=11.8),
    "bare_majority: nobody was excused": lambda d: d.change("dwindled", from_s=-20),
    "bare_majority: nothing was decided": lambda d: d.change("dwindled", restarts_s=[20, 25]),
    "epochs: opens epoch 1": lambda d: d.plan(4, epoch=1),
    "epochs: has 2 plans": lambda d: d.plan(4, **SECOND_ANSWER),
    "epochs: another plan": lambda d: d.last("incident")["plan"].update(moves={}),
    "scope: touches replicas [1]": lambda d: d.plan(2, replicas=[0, 1]),
    "scope: depend on no root": lambda d: d.plan(2, moves={"0": "spare0", "1": "spare1"}),
    "scope: running on a root": lambda d: d.plan(2, replicas=[]),
    "escalation: None": lambda d: d.plan(4, escalation=None),
    "escalation: operator": lambda d: d.plan(4, reason=""),
    "escalation: no_live_holder": lambda d: d.plan(4, escalation="no_live_holder"),
    "escalation: 1 is a full restart": lambda d: d.unchanged(),
    "escalation: 2 is a full restart": lambda d: d.plan(4, scope="partial"),
    "places: spare0 holds two": lambda d: d.plan(4, moves={"1": "spare0"}),
    "places: quarantined": lambda d: d.plan(4, moves={"1": "h0"}),
    "barred: a place to h0": lambda d: (d.finding(rule="hang"), d.plan(4, moves={"1": "h0"})),
    "barred: a place to spare0": lambda d: d.record(1, "Evict", hosts=["spare0"]),
    "barred: slot 2": lambda d: d.record(1, "SetAside", aside={}, noted={"spare0": "Xid 79"}),
    "barred: never set it aside": lambda d: d.closes(sound.closing(aside={})),
    "repeats: never fenced it": lambda d: d.notes.append(REPEAT),
    "repeats: has passed no diagnosis": lambda d: (
        d.notes.append(REPEAT),
        d.record(1, "QueueDiagnosis", hosts=["spare0"], fenced=True),
    ),
    "removals: held a place": lambda d: d.record(1, "RemoveSpares", hosts=["spare0"]),
    "removals: nobody asked": lambda d: (
        d.record(1, "RemoveSpares", hosts=["spare1"]),
        d.record(3, "AddSpares", hosts=["spare1"]),
    ),
    "restores: the ledger holds step 5": lambda d: d.record(3, "Checkpointed", checkpoint=[0, 5]),
    "restores: began with step 1": lambda d: d.plan(4, restore=[0, 5]),
    "restores: began with step 51": lambda d: (
        d.plan(4, or_later=True),
        [n.update(step=n["step"] + 50) for n in d.notes if n["kind"] == "step" and n["epoch"] == 2],
    ),
    "restores: began with step 3": lambda d: (  # it was applied in time, but no host had died
        d.plan(4, or_later=True),
        [n.update(step=3) for n in d.notes if n["kind"] == "step" and n["epoch"] == 2],
        [n.update(at_s=5) for n in d.notes if n["kind"] == "step" and n["epoch"] == 0],
    ),
    "moves: trained 2 batches": lambda d: d.notes.append(
        {"kind": "moved", "from_s": 38, "at_s": 40, "seats": 3}
    ),
    "rollbacks: where None was asked for": lambda d: d.plan(4, restore=[0, 5], is_rollback=True),
    "rollbacks: where 5 was asked for": lambda d: d.last("action")["body"].update(step=5),
    "rollbacks: ['b'] were deleted": lambda d: d.notes.extend(
        [
            {"kind": "rolled back", "at_s": 38, "checkpoints": ["a", "b"]},
            {"kind": "folder", "at_s": 40, "checkpoints": ["a", "c"]},
        ]
    ),
    "backups: has other records": lambda d: d.back_up(records=[[0, 1]]),
    "backups: lacks 2 records": lambda d: d.back_up(slots=3),
    "backups: events": lambda d: d.back_up(events=[]),
    "backups: no backup succeeded": lambda d: d.back_up(code=1),
    "paused: epoch 1": lambda d: d.entry(1).update(record={"type": "Pause"}),
    "starts: twice": lambda d: d.add("rank_start"),
    "starts: no plan": lambda d: d.add("rank_start", generation=1),
    "starts: does not hold": lambda d: d.change("rank_start", host="h0"),
    "fencing: step 3 in epoch 1": lambda d: d.add("step", step=3, batches=6, epoch=1, **OLD_RANK),
    "fencing: step 4 in epoch 0": lambda d: d.add("step", step=4, batches=8, epoch=0, **OLD_RANK),
    "fencing: 2 steps beside": lambda d: (
        d.unchanged(),
        [d.add("step", step=step, epoch=0, **OLD_RANK) for step in (3, 4)],
    ),
    "state: forked": lambda d: d.change("step", batches=1),
    "state: lineage 0 forked": lambda d: (
        d.unchanged(),
        [n.update(batches=7) for n in d.notes if n["kind"] == "step" and n["generation"] == 2],
    ),
    "state: step 1 twice": lambda d: d.add("step"),
    "state: twins": lambda d: d.change("digest", state=["1", "other"]),
    "deadline: only after 61.0 s": lambda d: d.change("failure", at_s=-50),
    "deadline: never answered": lambda d: d.add("failure", at_s=40, target="h1", generation=2),
    "deadline: at 10.000 was never answered": lambda d: (
        d.entry(2)["record"]["verdict"].update(hosts=[]),
        d.record(4, "Pause"),
    ),
    "patience: pages an operator": lambda d: (
        d.entry(0)["record"]["job"]["timing"].update(collective_timeout_s=600),
        d.change("failure", what="rank hung"),
        d.record(3, "Lasted", incidents=[1]),
    ),
    "patience: stall of 1.0 s": lambda d: d.change("failure", what="rank hung"),
    "promptness: no plan": lambda d: d.entry(2)["record"].update(plan=None),
    "closings: never closed": lambda d: d.closes(),
    "closings: 1 never closed": lambda d: (
        d.closes(),
        d.notes.append({"kind": "stall ended", "at_s": 12, "host": "h0"}),
        d.record(4, "End"),
    ),
    "closings: closed as ['confirmed', 'confirmed']": lambda d: d.closes(*[sound.closing()] * 2),
    "closings: incident 1 never closed": lambda d: d.closes(sound.closing() | {"rest": ["h1"]}),
    "closings: as ['confirmed', 'confirmed']": lambda d: d.closes(
        sound.closing(), sound.closing() | {"rest": ["h1"]}
    ),
    "closings: has a fatal record": lambda d: d.closes(sound.closing("replaced")),
    "closings: without being": lambda d: d.closes(sound.closing("replaced", struck=["h0"])),
    "closings: never moved": lambda d: (d.finding(rule="hang"), d.closes(sound.closing("resumed"))),
    "aside: sound hosts": lambda d: d.closes(sound.closing(struck=["h1"])),
    "aside: never returned": lambda d: d.closes(sound.closing(standing="absent")),
    "aside: h0 was absent": lambda d: (
        d.closes(sound.closing(standing="absent")),
        d.record(3, "Release", hosts=["h0"]),
    ),
    "aside: first silence": lambda d: d.finding(rule="silent_host"),
    "aside: only 0 earlier strikes": lambda d: d.change("failure", what="rank killed"),
    "aside: logged none": lambda d: d.record(3, "SetAside", aside={}, noted={"h1": "Xid 79"}),
    "breaker: held after only 0": lambda d: d.closes(sound.closing(standing="held")),
    "breaker: quarantined after 4": lambda d: d.closes(sound.closing(aside=FIVE_ASIDE)),
    "sit_outs: sits out [1]": lambda d: d.sit_out(1),
    "sit_outs: sits out [0]": lambda d: (d.sit_out(0), d.change("failure", rank=None)),
    # A joiner, whose copy a plan cuts short.
    "sit_outs: slot 3 sits out [1]": lambda d: (
        d.record(1, "Admit", replicas=[1]),
        d.record(3, "SitOut", replicas=[1], reason="why"),
    ),
    "sit_outs: turned off": lambda d: (
        d.sit_out(0),
        d.entry(0)["record"]["job"]["policy"].update(sit_out=False),
    ),
    "unharmed: could still have gone on": lambda d: (
        d.unchanged(),
        d.change("failure", what="rank hung"),
    ),
    "unharmed: has a Ruling": lambda d: d.change("goal", is_healthy=True),
    "unharmed: has a SitOut": lambda d: (d.change("goal", is_healthy=True), d.sit_out(0)),
    "unharmed: has a Withdraw": lambda d: (
        d.change("goal", is_healthy=True),
        d.record(1, "Withdraw", replicas=[0], reason="why"),
    ),
    "unharmed: stood still for 4.0 s": lambda d: (
        d.change("goal", is_healthy=True),
        d.change("step", at_s=43),
    ),
    "status: amid steps": lambda d: (d.step_steadily(), d.change("status", condition="stalled")),
    "status: said quiet": lambda d: (d.step_steadily(), d.change("status", condition="quiet")),
    "hearing: said unheard": lambda d: (
        d.step_steadily(),
        [d.add("status", sent_s=n / 2 - 0.1, at_s=n / 2) for n in range(68, 82)],
        d.change("status", condition="unheard"),
        d.notes.sort(key=lambda note: note["at_s"]),
    ),
    "status: which was at 40": lambda d: (
        d.notes.append({"kind": "move", "at_s": 39.1}),
        d.change("status", sent_s=45.2, at_s=45.3),
    ),
    "status: said training": lambda d: d.change("status", sent_s=45, at_s=45.1),
    # Just after a plan, whose new view is no step.
    "status: said degraded": lambda d: d.change("status", sent_s=12, at_s=13, condition="degraded"),
    "costs: was settled as": lambda d: d.cost_later({"lost_s": 0.6}),
    "costs: came unsettled": lambda d: d.cost_later({"settled": False}),
    "costs: less than nothing": lambda d: d.cost_later({"lost_s": -1}),
    "costs: have no cost": lambda d: d.cost_later(None),
    "costs: never settled": lambda d: d.change(
        "costs", costs=[[1, sound.COST | {"settled": False}]]
    ),
    "completion: waited": lambda d: d.notes.append({"kind": "stuck", "text": "waited"}),
    "completion: did not become whole": lambda d: d.drop("finished"),
    "completion: answered 500": lambda d: d.change("post", status=500),
    "traffic: events posted": lambda d: d.drop("post"),
    "traffic: only 1 failures": lambda d: d.change("goal", failures=500),
    "traffic: dwindled": lambda d: d.drop("dwindled"),
    "traffic: not read back": lambda d: d.drop("stored"),
}


def test_a_sound_history_has_no_violation():
    doctor = Doctor()
    assert checks.violations(doctor.notes) == []
    doctor.back_up()
    doctor.notes.append({"kind": "moved", "from_s": 38, "at_s": 40, "seats": 2})
    assert checks.violations(doctor.notes) == []


@pytest.mark.parametrize("lie", LIES)
def test_a_lie_is_caught_by_its_check(lie):
    doctor = Doctor()
    LIES[lie](doctor)
    check, words = lie.split(": ")
    found = checks.violations(doctor.notes)
    assert any(text.startswith(f"{check}: ") and words in text for text in found), found


@pytest.mark.parametrize(
    ("window_s", "hung_s", "stepped_s", "is_early"),
    [
        (47.0, 50.5, 50.6, False),  # the proof rests on an old report
        (47.0, 49.9, 50.6, True),
        (49.5, 49.5, 49.6, False),
        (49.5, 40.0, 48.5, True),  # the proof overstates it
    ],
)
def test_a_plan_is_timed_by_the_audits_own_clock_too(window_s, hung_s, stepped_s, is_early):
    doctor = Doctor()
    doctor.entry(0)["record"]["job"]["timing"].update(collective_timeout_s=600)
    doctor.finding(rule="hang", early=True, proof={"window_s": window_s})
    doctor.change("failure", what="rank hung", at_s=11 - hung_s)
    doctor.add("step", host="h0", at_s=11 - stepped_s)
    assert any("acts on a stall" in text for text in checks.violations(doctor.notes)) == is_early


@pytest.mark.parametrize(
    ("rule", "killed_s", "back_s", "standing", "objection"),
    [
        ("unseen_root", 4, None, "suspect", None),
        ("unseen_root", 4, None, "quarantined", "for its first origin"),
        ("unseen_root", 2, None, "suspect", "earlier strikes"),
        ("unseen_root", 4, 2, "suspect", "earlier strikes"),
        ("unseen_root", None, None, "suspect", "earlier strikes"),
        ("fatal_record", 4, None, "suspect", "earlier strikes"),
    ],
)
def test_only_a_kill_that_nobody_could_see_makes_its_host_a_suspect(
    rule, killed_s, back_s, standing, objection
):
    doctor = Doctor()
    doctor.change("failure", what="rank killed")
    doctor.finding(rule=rule)
    doctor.closes(sound.closing(standing=standing))
    if killed_s:
        doctor.add("failure", what="agent killed", blameworthy=False, at_s=11 - killed_s)
    if back_s:
        doctor.notes.append({"kind": "agent back", "host": "h0", "at_s": 11 - back_s})
    found = [text for text in checks.violations(doctor.notes) if text.startswith("aside")]
    assert [objection in text for text in found] == [True] if objection else not found


@pytest.mark.parametrize(
    ("before_s", "is_all", "back_s", "is_excused"),
    [
        (2, True, None, True),
        (2, False, None, False),
        (9, True, None, False),
        (0.1, True, None, False),
        (4, True, 0.5, True),
        (4, True, 2, False),
    ],
)
def test_a_job_is_unheard_only_just_after_all_its_stepping_hosts_lost_their_agents(
    before_s, is_all, back_s, is_excused
):
    doctor = Doctor()
    LIES["hearing: said unheard"](doctor)
    (at_s,) = (note["at_s"] for note in doctor.notes if note.get("condition") == "unheard")
    for host in {note["host"] for note in doctor.notes if note["kind"] == "step"}:
        doctor.add("failure", what="agent killed", target=host, at_s=at_s - before_s)
        if back_s:
            doctor.notes.append({"kind": "agent back", "host": host, "at_s": at_s - back_s})
    if not is_all:
        doctor.add("step", host="another", at_s=at_s - 1.5)
    doctor.notes.sort(key=lambda note: note["at_s"])
    found = [text for text in checks.violations(doctor.notes) if text.startswith("hearing")]
    assert bool(found) != is_excused


def test_a_replica_may_sit_out_once_its_host_is_broken():
    doctor = Doctor()
    doctor.sit_out(0)
    assert not [text for text in checks.violations(doctor.notes) if text.startswith("sit_outs")]


@pytest.mark.parametrize(("ended_s", "is_excused"), [(10.4, True), (8.0, False)])
def test_a_pause_excuses_a_sit_out_only_until_its_host_steps_again(ended_s, is_excused):
    doctor = Doctor()
    doctor.sit_out(0)
    doctor.change("failure", what="rank paused briefly", blameworthy=False, at_s=7.0)
    doctor.notes.append({"kind": "pause ended", "host": "h0", "at_s": ended_s})
    doctor.add("step", host="h0", at_s=ended_s + 0.3)
    doctor.notes.sort(key=lambda note: note["at_s"])
    found = [text for text in checks.violations(doctor.notes) if text.startswith("sit_outs")]
    assert bool(found) != is_excused


def test_an_error_that_follows_the_job_and_clears_the_first_host_is_sound():
    doctor = Doctor()
    doctor.kill_twice(FOLLOWED, clears=[1])
    assert not [text for text in checks.violations(doctor.notes) if text.startswith("recurrence")]


def test_a_released_host_may_have_a_place_again():
    doctor = Doctor()
    doctor.record(3, "Release", hosts=["h0"])
    doctor.plan(4, moves={"1": "h0"})
    assert not [text for text in checks.violations(doctor.notes) if text.startswith("barred")]


@pytest.mark.parametrize("clears", [[], [1]])
def test_a_release_ends_an_absence_only_beside_a_quarantine_that_stands(clears):
    doctor = Doctor()
    doctor.closes(sound.closing(standing="absent"), sound.closing())
    doctor.record(3, "Close", closings=[sound.closing(aside={}, clears=clears)])
    doctor.record(4, "Release", hosts=["h0"])
    found = [text for text in checks.violations(doctor.notes) if "never returned" in text]
    assert len(found) == len(clears)


@pytest.mark.parametrize("outcome", ["passed", "inconclusive"])
def test_an_absent_host_returns_only_by_a_diagnosis_that_it_passes(outcome):
    doctor = Doctor()
    doctor.closes(sound.closing(standing="absent"))
    doctor.record(3, "Diagnosed", conclusions={"h0": {"outcome": outcome}}, aside={})
    found = [text for text in checks.violations(doctor.notes) if "never returned" in text]
    assert len(found) == (outcome != "passed")


@pytest.mark.parametrize("ended_s", [10.5, 99])
def test_a_plan_may_leave_a_root_running_only_if_its_stall_had_ended(ended_s):
    doctor = Doctor()
    doctor.plan(2, replicas=[], moves={})
    doctor.change("failure", what="rank hung")
    doctor.notes.append({"kind": "stall ended", "at_s": ended_s, "host": "h0"})
    doctor.add("step", at_s=doctor.entry(2)["wall_ns"] / 1e9 + 0.1, host="h0")
    found = [text for text in checks.violations(doctor.notes) if "running on a root" in text]
    assert len(found) == (ended_s == 99)


def test_a_coordinator_may_be_retired():
    doctor = Doctor()
    doctor.retire("c0")
    for note in (note for note in doctor.notes if note["kind"] == "status"):
        note["members"] = ["c0"]
    assert checks.violations(doctor.notes) == []


def test_every_check_has_a_lie():
    assert {lie.split(":")[0] for lie in LIES} == {check.__name__ for check in checks.CHECKS}


@pytest.mark.parametrize(("replaced_s", "is_excused"), [(None, False), (2.8, True), (4.5, False)])
def test_the_last_step_of_a_replaced_rank_is_not_one_that_could_be_heard(replaced_s, is_excused):
    doctor = Doctor()
    LIES["hearing: said unheard"](doctor)
    (at_s,) = (note["at_s"] for note in doctor.notes if note.get("condition") == "unheard")
    for host in {note["host"] for note in doctor.notes if note["kind"] == "step"}:
        doctor.add("failure", what="agent killed", target=host, at_s=at_s - 3)
    doctor.add("step", host="another", rank=9, generation=0, at_s=at_s - 2.9)
    if replaced_s:
        doctor.add("rank_start", rank=9, generation=1, at_s=at_s - replaced_s)
    doctor.notes.sort(key=lambda note: note["at_s"])
    found = [text for text in checks.violations(doctor.notes) if text.startswith("hearing")]
    assert bool(found) != is_excused


@pytest.mark.parametrize("was_heard_again", [False, True])
def test_no_agents_kill_excuses_a_status_that_goes_back_to_unheard(was_heard_again):
    doctor = Doctor()
    LIES["hearing: said unheard"](doctor)
    (at_s,) = (note["at_s"] for note in doctor.notes if note.get("condition") == "unheard")
    for host in {note["host"] for note in doctor.notes if note["kind"] == "step"}:
        doctor.add("failure", what="agent killed", target=host, at_s=at_s - 3)
    for read in (note for note in doctor.notes if note["kind"] == "status"):
        if at_s - 2 < read["at_s"] < at_s - was_heard_again:
            read["condition"] = "unheard"
    doctor.notes.sort(key=lambda note: note["at_s"])
    found = [text for text in checks.violations(doctor.notes) if text.startswith("hearing")]
    assert bool(found) == was_heard_again


@pytest.mark.parametrize(
    ("what", "is_own", "before_s", "is_excused"),
    [
        ("coordinator killed, disk old", True, 0.9, True),
        ("coordinator killed, disk old", True, 5.5, False),
        ("coordinator killed, disk old", False, 0.9, False),
        ("coordinator paused", True, 0.9, False),
    ],
)
def test_a_coordinator_that_has_just_restarted_has_not_long_been_in_a_quorum(
    what, is_own, before_s, is_excused
):
    doctor = Doctor()
    LIES["hearing: said unheard"](doctor)
    (read,) = (note for note in doctor.notes if note.get("condition") == "unheard")
    target = read["node"] if is_own else "another"
    doctor.add("failure", what=what, target=target, at_s=read["at_s"] - before_s)
    doctor.notes.sort(key=lambda note: note["at_s"])
    found = [text for text in checks.violations(doctor.notes) if text.startswith("hearing")]
    assert bool(found) != is_excused


@pytest.mark.parametrize("total", [0, 2])
def test_steps_that_train_the_next_batches_at_full_strength_are_sound(total):
    doctor = Doctor()
    doctor.trains([[0], [1]], [[2], [3]], total=total)
    found = checks.violations(doctor.notes)
    assert not [text for text in found if text.startswith(("batches", "strength"))]
