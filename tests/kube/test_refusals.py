"""The controller asks again for what was refused, and each refusal is a record in the ledger."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

pytest.importorskip("kubernetes")

from firstfault.coordinator.api.errors import Rejected
from firstfault.integrations.kubernetes import controller, policy


def test_a_refused_request_is_repeated_ever_less_and_still_goes_through(monkeypatch):
    client, clock = Mock(**{"act.side_effect": Rejected("too few hosts")}), SimpleNamespace(s=0)
    monkeypatch.setattr(controller, "time", SimpleNamespace(monotonic=lambda: clock.s))
    monkeypatch.setattr(controller.Controller, "_picture", Mock())
    monkeypatch.setattr(policy, "changes", lambda _: [policy.Ask("evict", {"hosts": ("a",)})])
    asker = controller.Controller(None, "", None, client)
    for clock.s in range(3600):
        assert asker.look() == {"`evict` was refused: too few hosts"}
    assert client.act.call_count < 150
    client.act.side_effect, clock.s = None, clock.s + controller.MAX_REFUSED_WAIT_S
    assert asker.look() == set()
