"""A snapshot and the values after it add up to what all the values do."""

import os
import pickle
import random
from collections import deque
from functools import cache

import msgspec
import pytest

from firstfault import records
from firstfault.config.loading import validate
from firstfault.coordinator.api.page_file import PageFile
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Now
from firstfault.job.spec import Job
from firstfault.recovery import pickles
from firstfault.recovery.packed import Filed, PackedList
from firstfault.recovery.state import JobState
from firstfault.report.history import History
from firstfault.sim.fuzz import modes
from firstfault.sim.history import Chosen
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play
from firstfault.store.logfile import LogFile
from firstfault.wire.messages import Heartbeat

NOW = Now(0.0, 0)
SEEDS = range(int(os.environ.get("SNAPSHOT_SEEDS", "3")))
# These parts of a decider are not sums of the records: they time or abridge what it does next.
NOT_FROM_RECORDS = {
    "_dispatcher", "_timed_from", "_checkpointed_at_s", "regrouped_at_step", "_heard_at_s",
    "_left_at", "_due_at_s", "_regroups", "departures",
}  # fmt: skip


@cache
def fuzzed_ledger(seed):
    tables = modes.draw("everything", seed).tables
    world = play(validate(tables, Scenario, "fuzzed"), over=lambda w: w.scheduler.now_s > 300)
    chosen = world.observer.history.of(Chosen)
    return [value for _, value in sorted({(each.slot, each.value) for each in chosen})]


def contents(value, within=()):
    """Everything that an object holds, found by looking, so that no new field is missed."""
    if id(value) in within:
        return "a cycle"
    within = (*within, id(value))
    if isinstance(value, PackedList | list | tuple | deque):
        return [contents(item, within) for item in value]
    if isinstance(value, msgspec.Struct):
        if value.__struct_config__.omit_defaults:  # a verdict's bytes must not change either
            return msgspec.msgpack.encode(value)
        return contents(msgspec.structs.asdict(value), within)
    if isinstance(value, dict):
        return [(k, contents(v, within)) for k, v in value.items() if k not in NOT_FROM_RECORDS]
    if type(value).__name__ == "Topology":  # its caches fill as it is used
        return contents(value.job)
    return (
        contents(dict(sorted(vars(value).items())), within) if hasattr(value, "__dict__") else value
    )


def decider_after(values, snapshot=None):
    decider = Decider("c0", ("c0",), None, NOW)
    if snapshot:
        decider.restore(snapshot, NOW)
    for value in values:
        decider.on_chosen(value, NOW)
    return decider


def history_after(values, snapshot=None):
    history = pickles.load(snapshot) if snapshot else History()
    for value in values:
        history.apply(value)
    return history


@pytest.mark.parametrize("seed", SEEDS)
def test_a_snapshot_at_any_slot_and_the_tail_equal_a_full_replay(seed, monkeypatch):
    values = fuzzed_ledger(seed)
    whole = decider_after(values), history_after(values)
    monkeypatch.setattr(PackedList.__init__, "__defaults__", (1, 0))  # so all that can be is packed
    monkeypatch.setattr("firstfault.recovery.state.PACK_EVERY", 1)
    for cut in range(1, len(values) + 1):
        before, tail = values[:cut], values[cut:]
        decider = decider_after(tail, decider_after(before).snapshot())
        history = history_after(tail, pickles.dump(history_after(before)))
        for found, expected in zip((decider, history), whole, strict=True):
            assert dict(contents(found)) == dict(contents(expected))


@pytest.mark.parametrize("folder", [None, ".", "cannot be written"])
def test_a_packed_list_is_a_list(folder, tmp_path):
    draw, plain, packed = random.Random(1), [], PackedList(4, 4)
    if folder:
        packed.keep_pages_in(PageFile(tmp_path / folder))
    kept = {}
    for number in range(3000):
        if not plain or draw.random() < 0.3:
            plain.append([number])
            packed.append([number])
        at = draw.randrange(-len(plain), len(plain))
        if draw.random() < 0.02:
            kept[plain[at][0]] = plain[at], packed[at]
        for item in draw.choice([(plain[at], packed[at]), *kept.values()]):
            item.append(number)
        packed.pack(lambda item: item[0] in kept)
    assert list(packed) == plain and list(reversed(packed)) == plain[::-1]
    assert packed[-700:-3] == plain[-700:-3]
    assert pickles.load(pickles.dump(packed)) == plain
    assert {type(page) for page in packed._pages} == {Filed if folder == "." else bytes}
    assert len(kept) <= len(packed.unpacked()) <= len(kept) + 12


def test_every_request_is_remembered():
    state = JobState()
    for number in range(50_000):
        state.apply(
            records.Entry(record=records.Resume(), by="c0", wall_ns=1, request_id=f"{number}")
        )
    assert state.requests == {f"{number}": number for number in range(50_000)}


@pytest.mark.parametrize("named", [os.getcwd, eval, LogFile, pickles.load, pickles._Unpickler])
def test_a_snapshot_can_name_no_code(named):
    with pytest.raises(pickle.UnpicklingError, match="not plain data"):
        pickles.load(pickle.dumps(named))


def test_a_waiting_request_that_a_snapshot_has_recorded_is_not_proposed_again():
    asked = (("first", records.Pause()), ("second", records.Resume()))
    values = [
        records.encode(records.Entry(record=record, by="c1", wall_ns=1, request_id=name))
        for name, record in asked
    ]
    decider = Decider("c0", ("c0",), None, NOW)
    decider.request(records.Pause(), "first", "operator", NOW)  # a retry, while it is far behind
    decider.request(records.Pause("new"), "third", "operator", NOW)
    decider.restore(decider_after(values).snapshot(), NOW)
    decider.active = True
    decider.tick(later := Now(60.0, 0))
    assert decider.outcome("first") == 0
    assert records.decode(decider.proposal(later, 0)).request_id == "third"


def test_a_host_that_missed_the_orders_in_a_snapshot_is_sent_them():
    job = Job(dp=2, ranks_per_host=1, hosts=("h0", "h1"))
    values = [
        records.encode(records.Entry(record=record, by="c1", wall_ns=1))
        for record in (records.Begin(job), records.Healed((0, 1)), records.SitOut((1,), "a test"))
    ]
    decider = decider_after([], decider_after(values).snapshot())
    decider.active = True
    (sent,) = decider.on_heartbeat("h0", Heartbeat(1, 2, 1, 0, (), True), NOW)
    assert sent.message.view.healing == (1,)
