"""What a front passes on, in what order, and how far it then says that it has read."""

import random

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from firstfault.coordinator.backlog import MAX_REPEAT_BYTES, Backlog
from firstfault.observe.beats import decode
from firstfault.wire.messages import Heartbeat
from tests.store.batches import batch

BEAT = Heartbeat(7, 0, 0, 0, (), True, calm=1)


def test_a_report_that_is_sent_again_while_it_waits_is_passed_on_once():
    backlog, report = Backlog(), batch(lane="urgent", role="report")
    for _ in range(3):
        backlog.add("h0", report)
    assert backlog.take(10).messages == [("h0", report)]
    backlog.add("h0", report)  # its ack may have been lost
    assert backlog.take(10).messages == [("h0", report)]


def test_it_has_read_only_as_far_as_the_oldest_that_waits_though_a_later_one_took_its_place():
    backlog = Backlog()
    for at_s, host in enumerate(("h0", "h1", "h2", "h1"), 1):
        backlog.has_read_to(at_s)
        backlog.add(host, BEAT)
    assert [backlog.take(1).read_to_s for _ in range(3)] == [2, 3, 4]


def test_a_heartbeat_is_a_repeat_only_once_one_like_it_has_been_passed_on():
    backlog, louder = Backlog(), replace(BEAT, errors=5)
    backlog.add("h0", BEAT)
    backlog.add("h0", louder)
    assert backlog.take(10).messages == [("h0", louder)]
    backlog.add("h0", louder)
    run = backlog.take(10)
    assert (run.messages, run.repeats.hosts, run.repeats.loudest) == ([], ["h0"], [(5, "h0")])
    assert decode(run.repeats.groups[0].beats[0]) == louder
    for other in (
        replace(BEAT, incarnation=8),
        replace(BEAT, calm=0),
        replace(BEAT, code="x" * MAX_REPEAT_BYTES),
    ):
        for _ in range(2):
            backlog.add("h0", other)
            passed = backlog.take(10)
        assert bool(passed.repeats.hosts) == (other.incarnation == 8)


@pytest.mark.parametrize("seed", range(10))
def test_the_short_way_for_repeats_changes_nothing_that_is_passed_on(seed):
    draw, usual, short, beats, taken = random.Random(seed), Backlog(), Backlog(), {}, 0
    changes = {
        "calm": (0, 1, 2), "still": (0, 0, 1), "incarnation": (7, 8), "listed": (0, 3),
        "code": ("", "x" * MAX_REPEAT_BYTES), "errors": range(9), "wall_ns": range(99),
    }  # fmt: skip
    for at_s in range(2000):
        host, field = f"h{draw.randrange(5)}", draw.choice([*changes, *["errors"] * 20])
        beats[host] = replace(beats.get(host, BEAT), **{field: draw.choice(changes[field])})
        report = batch(at_s + 1, host=host, lane="urgent", role="report")
        message = report if draw.random() < 0.05 else beats[host]
        usual.add(host, message)
        if short.add_repeat(host, message, encode(message)):
            taken += 1
        else:
            short.add(host, message)
        for each in (usual, short):
            each.has_read_to(at_s)
        if draw.random() < 0.3:
            assert short.take(most := draw.choice((1, 9))) == usual.take(most)
    assert taken > 100


def test_changes_and_repeats_take_their_turns_so_neither_holds_up_the_other():
    backlog, hosts = Backlog(), [f"h{number}" for number in range(100)]
    for host in hosts:
        backlog.add(host, BEAT)
    backlog.take(100)
    for number, host in enumerate(hosts):
        backlog.add(host, replace(BEAT, calm=2, healthy=False) if number % 20 == 0 else BEAT)
    run = backlog.take(3)
    assert ([host for host, _ in run.messages], run.repeats.hosts[-1]) == (["h0", "h20"], "h19")


def test_a_hosts_heartbeat_never_overtakes_the_report_that_it_names():
    backlog, report = Backlog(), batch(lane="urgent", role="report")
    for host in ("h0", "h1"):
        backlog.add(host, BEAT)
    backlog.add("h0", report)
    backlog.add("h0", naming := replace(BEAT, reported=1, calm=2))
    assert backlog.take(1).messages == [("h0", naming), ("h0", report)]


def test_changes_go_by_kind_but_an_older_heartbeat_or_a_hosts_own_news_goes_by_itself():
    backlog, hosts = Backlog(), ("h0", "h1", "h2", "h3", "h4")
    for host in hosts:
        backlog.add(host, replace(BEAT, slot=5))
    backlog.take(10)
    changes = {"slot": 6}, {"slot": 7}, {"slot": 6}, {"slot": 4}, {"slot": 6, "broken": True}
    for host, change in zip(hosts, changes, strict=True):
        backlog.add(host, replace(BEAT, calm=2, **change))
    run = backlog.take(10)
    assert [(g.hosts, g.spots) for g in run.repeats.groups] == [
        (["h0", "h2"], [(), ()]),
        (["h1"], [()]),
    ]
    assert [host for host, _ in run.messages] == ["h3", "h4"]


def test_a_report_is_dated_and_is_not_prompt_if_a_heartbeat_named_it_first():
    backlog, report = Backlog(), batch(lane="urgent", role="report")
    backlog.add("h1", replace(BEAT, reported=report.first))
    for at_s, host in enumerate(("h1", "h0")):
        backlog.add(host, report, at_s=at_s)
    assert [each[2] for each in backlog.take(10).each()][1:] == [(0, False), (1, True)]
