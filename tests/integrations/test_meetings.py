"""Barriers and broadcasts among replicas, each of which is a thread here."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

torch = pytest.importorskip("torch")

from firstfault.integrations.meeting_files import MeetingFiles  # noqa: E402
from firstfault.integrations.meetings import Meetings, Place, alone  # noqa: E402
from firstfault.torch import RefusalError  # noqa: E402
from tests.open_bugs import open_bug  # noqa: E402


class Restarts(Exception):
    pass


class Roll:
    lead, members, has_a_seat, patience_s = 1, (0, 1, 2), True, 0

    def __init__(self, own, lost):
        self.own, self._lost = own, lost

    def wait(self, replica, is_done, _):
        while not is_done() and replica not in self._lost:
            time.sleep(0.001)

    def restart(self, why):
        raise Restarts(why)


def replica(tmp_path, own, lost=()):
    files = MeetingFiles(tmp_path / "1-0-0", lambda: None)
    meetings = Meetings(Roll(own, lost), lambda: own == Roll.lead, files)
    meetings.begin_training()
    meetings.place = lambda: Place("hook", 0)
    return meetings


def together(replicas, script):
    with ThreadPoolExecutor(len(replicas)) as pool:
        return list(pool.map(script, replicas))


def test_all_get_the_leads_value_though_it_comes_last(tmp_path):
    def script(meetings):
        while meetings._leads() and len(list(tmp_path.glob("*/at.*"))) < 2:
            time.sleep(0.001)
        return meetings.broadcast("worked out" if meetings._leads() else None)

    assert together([replica(tmp_path, own) for own in range(3)], script) == ["worked out"] * 3


@pytest.mark.parametrize("lost", range(3))
def test_the_rest_gather_alike_whichever_is_lost(tmp_path, lost):
    rest = [replica(tmp_path, own, [lost]) for own in range(3) if own != lost]
    found = together(rest, lambda meetings: meetings.gather(meetings._roll.own))
    assert found == [[own for own in (1, 0, 2) if own != lost]] * 2


def test_no_placeholder_passes_for_the_value_of_a_lead_that_is_lost(tmp_path):
    def script(meetings):
        with pytest.raises(Restarts, match="the lead was lost"):
            meetings.broadcast(None)

    together([replica(tmp_path, own, [1]) for own in (0, 2)], script)


@pytest.mark.parametrize(
    ("before", "placeholder", "value", "is_sent"),
    [
        (["a", "b"], None, None, False),
        ([], [None], [None], False),
        ([torch.ones(2)], torch.zeros(2), torch.zeros(2), False),
        (["a", "b"], None, "c", True),
        (["a", None, "b"], None, None, True),
        ([], 0, 0, True),
    ],
)
def test_a_new_lead_sends_no_placeholder_though_its_script_has_kept_its_rank(
    tmp_path, monkeypatch, before, placeholder, value, is_sent
):
    def script(meetings, number, value):
        meetings.keep_readable()
        meetings.place = lambda: Place("hook", number)
        try:
            return meetings.broadcast(value if meetings._leads() else placeholder)
        except Restarts:
            return Restarts

    replicas = [replica(tmp_path, own) for own in range(3)]
    replicas[2].keep_readable()
    for number, each in enumerate(before):
        together(replicas, partial(script, number=number, value=each))
    monkeypatch.setattr(Roll, "lead", 2)
    found = together(replicas, partial(script, number=9, value=value))
    assert found == [value if is_sent else Restarts] * 3


@open_bug("it is the value that the first lead has often sent")
def test_nor_a_flag_that_is_seldom_set(tmp_path, monkeypatch):
    test = test_a_new_lead_sends_no_placeholder_though_its_script_has_kept_its_rank
    test(tmp_path, monkeypatch, [False], False, False, False)


def test_a_late_process_reads_its_hooks_record_or_the_latest_and_old_ones_go(tmp_path):
    def script(meetings):
        for number in range(9):
            meetings.place = lambda number=number: Place("hook", number)
            meetings.broadcast(number)

    together([replica(tmp_path, own) for own in range(3)], script)
    assert len(list(tmp_path.glob("*/*_*"))) == 2
    for number, wanted in (7, 7), (0, 8):
        (late := replica(tmp_path, 3)).place = lambda number=number: Place("hook", number)
        late._roll.members = ()
        assert late.broadcast(None) == wanted


def test_replicas_that_wait_at_different_meetings_do_not_wait_for_ever(tmp_path):
    lost = [2]

    def script(meetings):
        found = meetings.gather(own := meetings._roll.own, place=Place(f"only in {own}"))
        lost.append(own)  # it has gone on to its step
        return found

    assert together([replica(tmp_path, own, lost) for own in (0, 1)], script) == [[0], [1]]


def test_a_pass_is_refused_and_a_lone_save_meets_nobody(tmp_path):
    (meetings := replica(tmp_path, 0)).place = lambda: None
    with pytest.raises(RefusalError, match="a barrier across ranks within a training pass"):
        meetings.barrier()
    with alone():
        assert meetings.broadcast("own") == "own"
