"""The last reading of the ledgers tells a record that came meanwhile from one that is missing."""

import time
from math import inf
from types import SimpleNamespace

import httpx
import msgspec
import pytest

from audit import history
from audit.api import Api
from audit.checks.ledger import agreement
from audit.checks.record import Record

RESUME = {"record": {"type": "Resume"}, "by": "c0", "actor": "audit", "request_id": ""}


@pytest.mark.parametrize("c0_lags_s", [0, 2, inf])
@pytest.mark.parametrize("decided_at_read", range(1, 7))
def test_a_record_that_is_decided_between_two_reads(
    tmp_path, monkeypatch, decided_at_read, c0_lags_s
):
    reads, slept_s = [], []
    monkeypatch.setattr("audit.api.time", SimpleNamespace(time=time.time, sleep=slept_s.append))

    def answer(request):
        node, since = request.url.host, int(request.url.params["since"])
        reads.extend([node] * (since == 0))
        slots = 1 + (len(reads) >= decided_at_read and (node != "c0" or sum(slept_s) >= c0_lags_s))
        entries = [RESUME | {"wall_ns": slot} for slot in range(since, slots)]
        return httpx.Response(200, content=msgspec.msgpack.encode(entries))

    notes = history.History(tmp_path / "history")
    urls = {node: f"http://{node}" for node in ("c0", "c1", "c2")}
    api = Api(urls, notes, httpx.Client(transport=httpx.MockTransport(answer)))
    assert any(api.read_final_ledgers() for _ in range(4))
    notes.close()
    found = list(agreement(Record(history.load(tmp_path / "history"))))
    assert found == (["c0 ends with 1 slots, but 2 were seen"] if c0_lags_s == inf else [])
