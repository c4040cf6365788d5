"""An empty ledger records no refusal, so none is called final while another try may be waiting."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from firstfault.coordinator.api import client
from firstfault.coordinator.api.app import _STATUS_CODES
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.service import Service
from firstfault.coordinator.api.transport import Answer
from firstfault.coordinator.local import Refused
from firstfault.recovery.state import JobState
from firstfault.report.models import Action


def status_of_a_refusal(monkeypatch, request_id):
    monkeypatch.setattr(Service, "state", JobState())
    service = Service.__new__(Service)
    service.local = SimpleNamespace(request=AsyncMock(side_effect=Refused("no job is running")))
    service._be_current, service._in_file = AsyncMock(), None
    with pytest.raises(Exception, match="no job is running") as raised:
        asyncio.run(service.act("stop", Action(request_id=request_id)))
    return _STATUS_CODES[raised.type]


def test_one_with_no_id_has_no_other_try(monkeypatch):
    assert status_of_a_refusal(monkeypatch, "") == 409


@pytest.mark.parametrize(
    ("earlier", "error"), [([], Rejected), ([401], Rejected), ([0], Unreachable)]
)
def test_the_client_calls_it_final_unless_an_earlier_try_is_unanswered(monkeypatch, earlier, error):
    codes = [*earlier, status_of_a_refusal(monkeypatch, "r")]
    asker = client.Client([f"127.0.0.1:{port}" for port in range(1, len(codes) + 1)])
    body = b'{"detail": "no job is running"}'
    monkeypatch.setattr(client, "exchange", lambda to, *_: Answer(to, codes.pop(0), body))
    monkeypatch.setattr(asker, "_read", lambda *_: b"")
    with pytest.raises(error, match="no job is running"):
        asker.act("stop")
