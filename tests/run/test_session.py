"""What `firstfault run` says and does for each thing that the coordinator's status can say."""

import asyncio
import socket
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.cli.console import Console
from firstfault.cli.run.meeting import Member, Outcome, Place
from firstfault.cli.run.session import Session, Terms
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.job.spec import Job
from firstfault.report.models import Status
from firstfault.wire.members import Location

BLANK = Status(**dict.fromkeys(Status.__struct_fields__, ()))
TRAINING = replace(BLANK, condition="training", slot=1, held="")
HELD = replace(TRAINING, condition="held", held="no restarts are left")


class Coordinator:
    """Begins a job, gives each of these answers in turn, and then ends the job."""

    stale = False

    def __init__(self, answers):
        self.answers = list(answers)

    def entries(self, since, wait_s):
        if since and self.answers:
            return []
        record = records.End("finished") if since else records.Begin(Job(hosts=("h0",)))
        return [records.Entry(record=record, by="c0", wall_ns=0)]

    def status(self):
        answer = self.answers.pop(0) if self.answers else TRAINING
        if isinstance(answer, Exception):
            raise answer
        return answer


@pytest.fixture
def follow(capsys):
    def follow(*answers):
        console = Console(frozenset())
        session = Session([], Coordinator(answers), console, Terms(lasting=False, shutdown_s=0))
        status = asyncio.run(session.run())
        console.close()
        return status, [
            line.removeprefix("[firstfault] ") for line in capsys.readouterr().err.splitlines()
        ]

    return follow


def test_it_gives_up_as_soon_as_the_job_is_held_and_advises_no_resume(follow):
    dying = replace(TRAINING, attention=("It has no plan; fix it, then run `firstfault resume`.",))
    assert follow(dying, HELD, TRAINING) == (
        1,
        ["Needs attention: It has no plan.", "giving up: no restarts are left"],
    )


@pytest.mark.parametrize(
    "answer",
    [
        replace(TRAINING, condition="stalled"),
        replace(HELD, paused=True),
        replace(HELD, spares=("spare0",)),
        Rejected("the token was withdrawn"),
    ],
    ids=["stalled", "paused", "a_spare_is_almost_ready", "no_longer_allowed_to_read"],
)
def test_it_stays_with_a_job_that_may_go_on(follow, answer):
    assert follow(TRAINING, answer, answer, TRAINING) == (0, ["the job has finished"])


def test_a_command_that_was_paused_in_a_read_does_not_take_the_coordinator_for_lost(monkeypatch):
    coordinator, console = Coordinator([TRAINING, Unreachable("timed out")]), Console(frozenset())
    clock = SimpleNamespace(monotonic=lambda: 0.0 if coordinator.answers else 60.0)
    monkeypatch.setattr("firstfault.cli.run.session.time", clock)
    session = Session([], coordinator, console, Terms(lasting=False, shutdown_s=0))
    assert asyncio.run(session.run()) == 0
    console.close()


def test_what_needs_attention_is_said_once(follow):
    failing = replace(TRAINING, attention=("Checkpoints are failing.",))
    _, said = follow(failing, failing, TRAINING)
    assert said == ["Needs attention: Checkpoints are failing.", "the job has finished"]


class Ledger:
    """A lasting cluster's. It gives these pages in turn, and an empty one is its end for now."""

    stale = False

    def __init__(self, *pages):
        self.pages, self.endpoints = list(pages), []

    def entries(self, since, wait_s):
        return [records.Entry(record=each, by="c0", wall_ns=0) for each in self.pages.pop(0)]

    def status(self):
        return replace(TRAINING, slot=-1)


BEGIN, FINISHED = records.Begin(Job(hosts=("h0",))), records.End("finished")
FAILED = records.End("failed")


@pytest.mark.parametrize(
    "pages",
    [
        [[BEGIN], [FINISHED], [], [BEGIN], [FAILED]],
        [[BEGIN], [], [FAILED, BEGIN], [FINISHED]],
        [[BEGIN, FINISHED], [], [BEGIN, FAILED]],
    ],
    ids=["a_page_ends_in_an_earlier_job", "the_next_job_is_on_its_last_page", "it_is_on_one_page"],
)
def test_at_a_site_it_exits_with_its_own_jobs_status(pages):
    console = Console(frozenset())
    session = Session([], Ledger(*pages), console, Terms(lasting=True, shutdown_s=0))
    assert asyncio.run(session.run()) == 1
    console.close()


def test_at_a_site_it_waits_for_a_slow_majority_to_confirm_the_ledgers_end():
    class Slow(Ledger):
        patience_s = 0.0
        stale = property(lambda self: self.patience_s < 1)

    console = Console(frozenset())
    ledger = Slow([], [BEGIN], [FAILED])
    session = Session([], ledger, console, Terms(lasting=True, shutdown_s=0))
    try:
        assert asyncio.run(session.run()) == 1
    except IndexError:
        pytest.fail("it read every page, and took part in no job")
    finally:
        console.close()


def test_it_learns_of_coordinators_that_its_file_does_not_list():
    added = records.Coordinators("add", "c1", where := Location("127.0.0.2", 1, 2, (3,), (4,)))
    ledger, console = Ledger([BEGIN], [], [added, FINISHED]), Console(frozenset())
    assert asyncio.run(Session([], ledger, console, Terms(lasting=True, shutdown_s=0)).run()) == 0
    console.close()
    assert ledger.endpoints == [where.api_address]


@pytest.mark.parametrize(("status", "reason"), [(0, ""), (1, "no restarts are left")])
def test_a_node_learns_the_outcome_after_node_0_and_its_coordinator_have_gone(
    capsys, status, reason
):
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    ours.send(b"which node 0 leaves unread")
    theirs.send(msgspec.json.encode(Outcome(status, reason)))
    theirs.close()
    console, gone = Console(frozenset()), Coordinator([Unreachable("refused")] * 99)
    terms = Terms(lasting=False, shutdown_s=0, meeting=Member(ours, Place(1, "", "")))
    assert asyncio.run(Session([], gone, console, terms).run()) == status
    console.close()
    assert reason in capsys.readouterr().err


def test_an_empty_page_from_a_coordinator_that_is_behind_is_not_the_ledgers_end():
    ledger = Ledger([], [BEGIN, FINISHED], [], [BEGIN, FAILED])
    ledger.status = lambda: replace(TRAINING, slot=2)
    console = Console(frozenset())
    assert asyncio.run(Session([], ledger, console, Terms(lasting=True, shutdown_s=0)).run()) == 1
    console.close()
