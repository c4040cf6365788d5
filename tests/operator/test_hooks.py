import asyncio
import json
import os
import sys
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.config.hooks import HooksTable
from firstfault.coordinator.api.hooks import _Failed, owed
from firstfault.coordinator.api.service import Service
from firstfault.report.history import History
from tests.operator.staged import HOSTILE, serving, until

HOUR_NS = 3600 * 10**9


@pytest.fixture
def webhook():
    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            server.bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(server.code)
            self.send_header("Retry-After", server.retry_after)
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server:
        server.bodies, server.code, server.retry_after = [], 200, "soon"
        server.url = f"http://127.0.0.1:{server.server_port}/secret"
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        yield server
        server.shutdown()


def add_ruling(ledger, host, summary="", **entry):
    ruling = ledger.records(records.Ruling)[0]
    finding = replace(ruling.verdict.findings[0], hosts=(host,), summary=summary)
    verdict = replace(ruling.verdict, hosts=(host,), summary=summary, findings=(finding,))
    number = len(ledger.records(records.Ruling)) + 1
    aside = {host: records.Aside("quarantined", summary, number)}
    closing = records.Closing(number, "confirmed", "a log or a process's exit shows it", aside)
    ledger.add(records.Ruling(verdict, ruling.bundle, closings=(closing,)), **entry)


def test_a_webhook_outlives_the_coordinator_that_owed_it(tmp_path, ledger, webhook):
    webhook.code = 500
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        until(lambda: webhook.bodies)
    assert not ledger.records(records.Note)
    webhook.code = 200
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        (note,) = until(lambda: ledger.records(records.Note))
    (name,) = {body["id"] for body in webhook.bodies}
    assert note.text == f"delivered {name}"

    webhook.bodies.clear()
    add_ruling(ledger, "h4", HOSTILE)
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        until(lambda: len(ledger.records(records.Note)) == 2)
    (body,) = webhook.bodies
    assert body["incident"]["hosts"] == ["h4"]
    assert "&lt;!channel&gt;" in body["text"]


@pytest.mark.parametrize("hours", [0, 60])
def test_a_page_is_followed_by_word_that_the_job_has_recovered(ledger, hours):
    def due(hours=0):
        history = History()
        for value in ledger.values:
            history.apply(value)
        return owed(
            history, HooksTable(webhook="http://127.0.0.1/"), time.time_ns() + hours * HOUR_NS
        )

    (page,) = due()
    ledger.add(records.Note("hook", "delivered"), request_id=f"hook/{page.id}")
    assert not due()
    (replica,) = ledger.records(records.Ruling)[0].plan.replicas
    ledger.add(records.Admit((replica,)))
    ledger.add(records.Healed((replica,)), wall_ns=time.time_ns() + hours * HOUR_NS)
    assert not due(hours + 25)
    (word,) = due(hours)
    assert word.id == f"{page.id}-over" and word.payload["incident"] is None
    assert word.payload["recovered"].status == "recovered" and "is over" in word.payload["text"]
    ledger.add(records.Note("hook", "delivered"), request_id=f"hook/{word.id}")
    assert not due(hours)


def test_a_webhook_is_left_alone_for_as_long_as_it_asks(tmp_path, ledger, webhook, monkeypatch):
    waits_s, sleep = [], asyncio.sleep
    monkeypatch.setattr(
        asyncio, "sleep", lambda for_s: waits_s.append(for_s) or sleep(min(for_s, 0.05))
    )
    webhook.code, webhook.retry_after = 429, "30"
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        (note,) = until(lambda: ledger.records(records.Note))
    assert note.text.endswith("the webhook answered 429")
    assert [each for each in waits_s if each > 2] == [30, 30, 30, 30, 60, 120, 300]


def test_a_webhook_may_ask_with_a_date():
    assert 50 < _Failed("", formatdate(time.time() + 60, usegmt=True)).wait_s <= 60


@pytest.mark.parametrize(("exempt", "outcome"), [("127.0.0.1", "delivered"), ("", "failed")])
def test_a_socks_proxy_ends_nothing(tmp_path, ledger, webhook, monkeypatch, exempt, outcome):
    monkeypatch.setattr("firstfault.coordinator.api.hooks.RETRY_AFTER_S", ())
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("ALL_PROXY", f"socks5://127.0.0.1:{webhook.server_port}")
    monkeypatch.setenv("NO_PROXY", exempt)
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        (note,) = until(lambda: ledger.records(records.Note))
    assert note.text.startswith(outcome)


def test_a_webhook_that_is_still_owed_names_its_own_job(ledger):
    (begin,) = ledger.records(records.Begin)
    ledger.add(records.End("stopped"))
    ledger.add(records.Begin(replace(begin.job, name="the next")))
    history = History()
    for value in ledger.values:
        history.apply(value)
    (hook,) = owed(history, HooksTable(webhook="http://127.0.0.1/"), time.time_ns())
    assert hook.payload["job"] == begin.job.name


def test_no_hook_runs_on_a_state_that_no_majority_confirms(tmp_path, ledger, webhook, monkeypatch):
    asked, confirm = [], Service.confirm

    async def behind(service, patience_s):
        asked.append(len(webhook.bodies))
        return len(asked) > 3 and await confirm(service, patience_s)

    monkeypatch.setattr(Service, "confirm", behind)
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        until(lambda: webhook.bodies)
    assert asked[:4] == [0] * 4


def test_a_drain_gets_arguments_and_json(tmp_path, ledger):
    add_ruling(ledger, "h4", HOSTILE)
    script = "import json, sys; json.dump([sys.argv[2:], json.load(sys.stdin)], open(f'{sys.argv[1]}/{sys.argv[2]}', 'w'))"
    with serving(tmp_path, ledger, hooks={"drain": [sys.executable, "-c", script, str(tmp_path)]}):
        until(lambda: len(ledger.records(records.Note)) == 2)
    arguments, given = json.loads((tmp_path / "h4").read_text())
    assert arguments == ["h4", given["id"]]
    assert (given["reason"], given["incident"]) == (HOSTILE, 2)


def test_drains_are_capped_by_the_hour_and_end_with_a_release(ledger):
    now_ns = time.time_ns()
    for host, hours in (("h0", 0), ("h1", 0.5), ("h4", 1.2), ("h5", 1.3)):
        add_ruling(ledger, host, wall_ns=now_ns + int(hours * HOUR_NS))
    ledger.add(records.Release(("h5",)))
    history = History()
    for value in ledger.values:
        history.apply(value)
    table = HooksTable(drain=["drain"], max_drains_per_hour=2)
    capped = {hook.payload["host"]: hook.capped for hook in owed(history, table, now_ns)}
    assert capped == {"h2": False, "h0": False, "h1": True, "h4": False}
    assert owed(history, table, now_ns + 48 * HOUR_NS) == []
