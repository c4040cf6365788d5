"""An export never replaces a later one, wherever its writer was suspended."""

import sys
from functools import partial
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.job.view import View
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Shape
from firstfault.torch.files import Exports

FIRST = View(ledger=1)
LATER = {
    "a twin, some steps on": (FIRST, 20),
    "a restart, which has gone back": (View(ledger=1, number=1, epoch=1, lineage=1), 5),
    "a rerun": (View(ledger=2), 10),
}


def writer(root, view):
    folder = Folder(Disk(root / "checkpoints"), Shape(1, 1), 0)
    folder.origin(view)
    turns = SimpleNamespace(turn=partial(folder.turn, view), take_turn=folder.take_turn)
    turns.has_come = lambda path, turn: turn in folder.turns_at(path)
    return Exports(turns)


def write(exports, path, step, text):
    return exports.write(path, step, lambda file: file.write(text))


def suspended(act, before_line, meanwhile):
    """Returns whether the act had so many lines."""
    lines = 0

    def trace(frame, event, _):
        nonlocal lines
        if not frame.f_code.co_filename.endswith(("torch/files.py", "rank/folder.py")):
            return None
        lines += event == "line"
        if event == "line" and lines == before_line:
            meanwhile()
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        act()
    finally:
        sys.settrace(before)
    return lines >= before_line


@pytest.mark.parametrize("successor", LATER)
def test_a_writer_that_is_suspended_at_any_line_leaves_a_later_export_alone(
    tmp_path, monkeypatch, successor
):
    monkeypatch.setattr("os.fsync", lambda _: None)
    (view, step), line = LATER[successor], 1
    zombie, later = writer(tmp_path, FIRST), writer(tmp_path, view)
    while suspended(
        partial(write, zombie, path := tmp_path / f"{line}/best.pt", 10, b"old"),
        line,
        partial(write, later, path, step, b"new"),
    ):
        assert [(each.name, each.read_bytes()) for each in path.parent.iterdir()] == [
            ("best.pt", b"new")
        ]
        line += 1
    assert line > 20 and path.read_bytes() == b"old"


@pytest.mark.parametrize("lead_wrote", [False, True])
def test_a_deputy_writes_what_a_lead_missed_though_that_is_back_in_the_job(tmp_path, lead_wrote):
    lead, deputy, path = writer(tmp_path, FIRST), writer(tmp_path, FIRST), tmp_path / "out/x"
    deputy.stand_in(0, path, 10, lambda file: file.write(b"deputy"))
    if lead_wrote:
        write(lead, path, 10, b"lead")
    deputy.settle(lambda _: True)
    assert [each.read_bytes() for each in path.parent.iterdir()] == [
        b"lead" if lead_wrote else b"deputy"
    ]


def test_a_rerun_that_never_trains_does_not_shut_the_live_job_out(tmp_path):
    live, rerun, path = writer(tmp_path, FIRST), writer(tmp_path, View(ledger=2)), tmp_path / "x"
    assert write(rerun, path, 10, b"rerun") and write(live, path, 15, b"live")
    assert write(live, path, 15, b"again") and path.read_bytes() == b"again"
