"""What a rank shows its agent around a barrier that comes before the trainer is made."""

from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.integrations import early_barriers
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.fence import Sender
from firstfault.rank.progress import Progress
from firstfault.rank.watch.tracker import Tracker
from firstfault.torch.transport.notes import Passed

ALLOWED_S = 1800.0


def test_a_rank_that_has_passed_one_still_has_the_time_that_its_start_up_is_allowed(monkeypatch):
    shown = []
    start = Progress(0, 0, 0, "loading", (), {}, 0.0, allowed_s=ALLOWED_S)
    publisher = SimpleNamespace(tracker=Tracker(shown.append, float, start))
    monkeypatch.setattr(early_barriers, "publisher", lambda: publisher)
    monkeypatch.setattr(early_barriers, "read_view", lambda _: View())
    barrier = object.__new__(early_barriers._Barrier)
    barrier._run_dir, barrier._sender, moment = None, Sender(0, 0, 0), (-2, 0)
    barrier._topology = Topology(Job(hosts=("h0", "h1"), tp=1, pp=1, dp=2, ranks_per_host=1))
    barrier._heard = {1: Passed(Sender(1, 0, 0), moment)}
    barrier._await([1], moment, lambda *_: True)
    assert any(each.pending for each in shown)
    assert {each.state for each in shown} == {"loading"}
    assert (shown[-1].pending, shown[-1].allowed_s) == ((), ALLOWED_S)
