"""What an operator is told of coordinators that cannot write, and of damaged data."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest
from fastapi import HTTPException

from firstfault.coordinator.api import models, schema
from firstfault.coordinator.api.history import History
from firstfault.coordinator.api.status import status
from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND
from firstfault.ledger.memory import Learned, encode
from firstfault.ledger.status import Standing, describe
from firstfault.store.logfile import LogFile
from tests.operator.staged import run


@pytest.mark.parametrize("full", [("c2",), ("c1", "c2")])
def test_status_names_the_peers_that_cannot_store(full):
    members = tuple(
        Standing(name, "voting", 0, 0.0, store_trouble="the limit is reached" * (name in full))
        for name in ("c0", "c1", "c2")
    )
    found = status(History(), None, describe(members[0], members, "c0"), ())
    said = tuple(
        f"Coordinator {name} cannot store evidence: the limit is reached." for name in full
    )
    assert (found.attention, found.notes) == ((said, ()) if len(full) > 1 else ((), said))


@pytest.mark.parametrize("trouble", ["trouble", "store_trouble"])
def test_doctor_fails_a_coordinator_that_cannot_write(url, monkeypatch, trouble):
    state = "troubled" if trouble == "trouble" else "voting"
    me = Standing("c0", state, 3, 0.0, **{trouble: "has no space"})
    quorum = describe(me, (me, *(Standing(name, "voting", 3, 0.0) for name in ("c1", "c2"))), "c1")
    monkeypatch.setattr(
        "firstfault.coordinator.api.client.Client.status",
        lambda client: status(History(), None, quorum, ()),
    )
    done = run("doctor")
    assert done.exit_code == 1 and "has no space" in done.output and "it votes" not in done.output


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_damaged_data_directory_is_read_with_a_warning(tmp_path, ledger, is_damaged):
    path = tmp_path / LEDGER_FILE
    with closing(LogFile(path, LEDGER_KIND)) as log:
        log.append([encode(Learned(*each)) for each in enumerate(ledger.values)])
    if is_damaged:
        path.write_bytes(path.read_bytes().replace(b"Healed", b"Healer"))
    done = run("incidents", "--data-dir", tmp_path)
    assert ("is damaged" in done.stderr, "h2" in done.stdout) == (is_damaged, not is_damaged)


def test_large_bodies_that_never_end_hold_bounded_memory_and_keep_no_small_one_out():
    async def slow():
        yield bytes(schema.MAX_BODY_BYTES)
        await asyncio.Event().wait()

    async def small():
        yield b"{}"

    async def scenario():
        reads = [schema.body(SimpleNamespace(stream=slow), models.Action) for _ in range(12)]
        tasks = list(map(asyncio.create_task, reads))
        await asyncio.sleep(0)
        assert await schema.body(SimpleNamespace(stream=small), models.Action) == models.Action()
        return [task.exception() for task in tasks if task.done()]

    refused = asyncio.run(scenario())
    assert [(type(each), each.status_code) for each in refused] == [(HTTPException, 503)] * 4
