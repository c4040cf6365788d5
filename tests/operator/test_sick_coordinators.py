"""What an operator is told of coordinators that cannot write, and of damaged data."""

import asyncio
import time
from contextlib import closing, nullcontext
from types import SimpleNamespace

import msgspec
import pytest
from fastapi import HTTPException

from firstfault import records
from firstfault.config.cluster import load_config
from firstfault.coordinator.api import schema
from firstfault.coordinator.api.client import HEDGE_AFTER_S, Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.transport import Answer
from firstfault.coordinator.call_server import CallServer
from firstfault.coordinator.calls import Question, Submit
from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND, LedgerFiles
from firstfault.coordinator.machine import Machine
from firstfault.coordinator.server import Server
from firstfault.ledger.chosen import ChosenValues, Trimming
from firstfault.ledger.memory import Learned, Whole, encode
from firstfault.ledger.messages import Write
from firstfault.ledger.status import Standing, describe
from firstfault.report import models
from firstfault.report.history import History
from firstfault.report.status import status
from firstfault.store.logfile import HEADER_BYTES, LogFile
from firstfault.wire.peers import Peer
from tests.ledger.test_coordinator_core import Site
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
    assert done.exit_code == 4 * is_damaged


def with_a_damaged_volume(folder, ledger):
    chosen = ChosenValues(Trimming(volume_values=2))
    for value in ledger.values:
        chosen.append(value)
    with closing((files := LedgerFiles(folder)).log):
        files.write(Write((encode(Learned(2, ledger.values[2])),), chosen.full_volumes()))
    files.log.close()
    (path,) = (folder / "ledger").glob("*.log")
    path.write_bytes(path.read_bytes()[:-1])


def test_a_damaged_volume_is_told_of_outside_the_json(tmp_path, ledger):
    with_a_damaged_volume(tmp_path, ledger)
    done = run("history", "--json", "--data-dir", tmp_path)
    assert (done.exit_code, done.stdout) == (4, "[]\n") and "is damaged" in done.stderr


def test_a_lone_coordinator_does_not_decide_the_slots_of_a_hole_again(tmp_path, ledger):
    (tmp_path / "one.toml").write_text('[[coordinator]]\nname = "c0"\ndata = "data"\n')
    with_a_damaged_volume(tmp_path / "data", ledger)
    with pytest.raises(ValueError, match="damaged after its first 0 records"):
        Server(load_config(tmp_path / "one.toml"), "c0", Machine(), *[print] * 3)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="those records have no other copy")
def test_a_lone_coordinator_starts_over_a_hole(tmp_path, ledger):
    (tmp_path / "one.toml").write_text('[[coordinator]]\nname = "c0"\ndata = "data"\n')
    with_a_damaged_volume(tmp_path / "data", ledger)
    server = Server(load_config(tmp_path / "one.toml"), "c0", Machine(), *[print] * 3)
    assert len(server._core.entries) == 3


@pytest.mark.parametrize("zeroed_bytes", [8, 60])
def test_a_lone_coordinator_does_not_take_a_log_with_no_start_for_a_new_one(
    tmp_path, ledger, zeroed_bytes
):
    async def start():
        return len(
            Server(load_config(tmp_path / "one.toml"), "c0", Machine(), *[print] * 3)._core.entries
        )

    (tmp_path / "one.toml").write_text('[[coordinator]]\nname = "c0"\ndata = "data"\n')
    with closing((files := LedgerFiles(tmp_path / "data")).log):
        files.write(Write((encode(Whole()), encode(Learned(0, ledger.values[0])))))
    with files.log.path.open("r+b") as file:
        file.write(bytes(zeroed_bytes))
    for _ in range(2):
        if zeroed_bytes < HEADER_BYTES:
            assert asyncio.run(start()) == 1
        else:
            with pytest.raises(ValueError, match="damaged after its first 0 records"):
                asyncio.run(start())
    files.log.path.rename(tmp_path / "aside")
    assert asyncio.run(start()) == 0


def test_a_lone_coordinator_does_not_decide_the_slots_of_a_lost_end_again(tmp_path, ledger):
    async def start():
        return len(
            Server(load_config(tmp_path / "one.toml"), "c0", Machine(), *[print] * 3)._core.entries
        )

    (tmp_path / "one.toml").write_text('[[coordinator]]\nname = "c0"\ndata = "data"\n')
    with closing((files := LedgerFiles(tmp_path / "data")).log):
        files.write(Write((encode(Whole()), *map(encode, map(Learned, (0, 1), ledger.values)))))
    files.log.path.write_bytes(files.log.path.read_bytes()[:-2])
    for _ in range(2):
        with pytest.raises(ValueError, match=r"after its first 1 records.*delete .*extent"):
            asyncio.run(start())
    (tmp_path / "data" / "extent").unlink()
    assert asyncio.run(start()) == 1


def test_a_member_that_the_file_lacks_may_call():
    endpoint, refused = Endpoint(None, ("c1", "c3")), []
    endpoint.link_to({}, ("c0", "c1", "c3"))
    for name in ("c0", "c9"):
        endpoint._opened(SimpleNamespace(peer=Peer("coordinator", name), refuse=refused.append))
    assert len(refused) == 1 and "c9" in refused[0]


@pytest.mark.parametrize("peers_unheard_s", [0.0, 60.0])
def test_a_coordinator_that_alone_hears_no_host_leaves_an_eviction_to_the_others(peers_unheard_s):
    async def ask():
        server = CallServer(
            site.cores["c0"], SimpleNamespace(now=lambda: site.now), list, tuple, said.append
        )
        server.on_question(Question(1, Submit(records.Evict(("h9",)), "r", "ana"), 0.0))

    site, said = Site(), []
    for name, core in site.cores.items():
        core.ledger.hosts_unheard_s = 60.0 if name == "c0" else peers_unheard_s
    site.run(1)
    asyncio.run(ask())
    assert (b"hears no host" in said[0]) == (not peers_unheard_s)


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


def test_an_absent_coordinator_that_decides_is_not_given_up(monkeypatch):
    def exchange(endpoint, trust, target, headers, timeout_s, body=None):
        assert not body
        states = {"c0": "unreachable", "c1": "catching_up", "c2": "catching_up"}
        states = {"c0": "voting"} if endpoint.host == "c0" else states
        members = {name: Standing(name, state, 0, 0.0) for name, state in states.items()}
        quorum = describe(members[endpoint.host], tuple(members.values()), "", known_loss="new")
        assert "firstfault recover" not in quorum.waiting_for
        return Answer(endpoint, 200, msgspec.json.encode(status(History(), None, quorum, ())), True)

    monkeypatch.setattr("firstfault.coordinator.api.client.exchange", exchange)
    with pytest.raises(Rejected, match="c0 is not lost"):
        Client(["c0", "c1", "c2"]).recover("ana", absent_lost=True)


def test_recover_goes_to_a_coordinator_that_asks_for_it(monkeypatch):
    def exchange(endpoint, trust, target, headers, timeout_s, body=None):
        up = ("c0",) if endpoint.host == "c0" else ("c1", "c2")
        members = {
            name: Standing(name, "catching_up" if name in up else "unreachable", 0, 0.0)
            for name in ("c0", "c1", "c2")
        }
        quorum = describe(members[endpoint.host], tuple(members.values()), "")
        posted.extend([endpoint.host] if body else ())
        return Answer(endpoint, 200, msgspec.json.encode(status(History(), None, quorum, ())), True)

    posted = []
    monkeypatch.setattr("firstfault.coordinator.api.client.exchange", exchange)
    Client(["c0", "c1", "c2"]).recover("ana")
    assert posted in (["c1"], ["c2"])


@pytest.mark.parametrize(
    ("codes", "error"),
    [
        ((401, 401, 200), None),
        ((401, 401, 401), Rejected),
        ((0, 401, 401), Rejected),
        ((401, 503, 401), Unreachable),
    ],
)
def test_a_token_that_only_some_coordinators_know_yet_is_enough(monkeypatch, codes, error):
    def exchange(endpoint, trust, target, headers, timeout_s, body=None):
        code = codes[int(endpoint.host[1])]
        time.sleep(2 * HEDGE_AFTER_S * (code == 200))
        return Answer(endpoint, code, b"[]")

    monkeypatch.setattr("firstfault.coordinator.api.client.exchange", exchange)
    with pytest.raises(error) if error else nullcontext():
        assert Client(["c0", "c1", "c2"], token="new").incidents() == []


@pytest.mark.parametrize(("first", "error"), [(0, Unreachable), (401, Rejected)])
def test_an_action_that_may_have_been_taken_is_not_called_refused(monkeypatch, first, error):
    def exchange(endpoint, trust, target, headers, timeout_s, body=None):
        return Answer(endpoint, 200 if not body else first if endpoint.host == "c0" else 401, b"[]")

    monkeypatch.setattr("firstfault.coordinator.api.client.exchange", exchange)
    with pytest.raises(error):
        Client(["c0", "c1", "c2"], token="old").act("pause")


@pytest.mark.parametrize("harm", ["none", "zeroed", "cut off"])
def test_a_data_directory_whose_ledger_has_lost_its_end_is_read_with_a_warning(
    tmp_path, ledger, harm
):
    with closing((files := LedgerFiles(tmp_path)).log):
        files.write(Write(tuple(encode(Learned(*each)) for each in enumerate(ledger.values))))
    whole = (path := tmp_path / LEDGER_FILE).read_bytes()
    path.write_bytes(whole[:-9] + {"none": whole[-9:], "zeroed": bytes(9), "cut off": b""}[harm])
    assert run("history", "--data-dir", tmp_path).exit_code == (0 if harm == "none" else 4)


@pytest.mark.parametrize("is_known", [True, False])
def test_an_action_passes_over_an_outsider_while_the_rest_confirm_late(monkeypatch, is_known):
    """c0 is cut off or retired. If the others' status does not come, its refusal does."""

    def exchange(endpoint, trust, target, headers, timeout_s, body=None):
        if body:
            posted.append(endpoint.host)
            return Answer(endpoint, 503 if endpoint.host == "c0" else 409, b"")
        state = "voting" if is_known and endpoint.host != "c0" else "unreachable"
        members = tuple(Standing(name, state, 0, 0.0) for name in ("c0", "c1", "c2"))
        found = status(History(), None, describe(members[0], members, "c1"), ())
        return Answer(endpoint, 200, msgspec.json.encode(found), stale=True)

    posted = []
    monkeypatch.setattr("firstfault.coordinator.api.client.exchange", exchange)
    monkeypatch.setattr("firstfault.coordinator.api.client.HEDGE_AFTER_S", 60)
    monkeypatch.setattr("firstfault.coordinator.api.client.READ_TIMEOUT_S", 60)
    with pytest.raises(Rejected, match="409"):
        Client(["c0", "c1"]).act("pause")
    assert posted == (["c1"] if is_known else ["c0", "c1"])
    assert Client(["c0", "c1"]).status().quorum.has_quorum == is_known
