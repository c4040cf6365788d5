"""Credentials change under running processes, and each way of mixing them is named."""

import asyncio
import shutil
import time
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import pytest

from firstfault.agent.shell.setup import Paths
from firstfault.cli import doctor
from firstfault.coordinator.api import client
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.api.transport import Answer
from firstfault.rank.run_folder import CREDENTIALS
from firstfault.wire import keyring, tls
from firstfault.wire.credentials import rotate, write_credentials
from firstfault.wire.frames import frame
from firstfault.wire.keyring import Keyring, ProbeCipher, read_trust
from firstfault.wire.network import Network
from firstfault.wire.trust import describe_change, describe_conflict, holders_of
from tests.wire.test_network import C0, H0, H1, Echo, in_loop, issue
from tests.wire.waiting import until

STEPS = ("trust", "issue", "drop")


@pytest.fixture(autouse=True)
def _looks_often(monkeypatch):
    monkeypatch.setattr(keyring, "LOOK_GAP_S", 0.01)
    monkeypatch.setattr(keyring, "HURRIED_GAP_S", 0.01)


@pytest.fixture
def stages(tmp_path):
    """A copy of the folder before a change, and after each step, which is taken twice."""
    folder = issue(tmp_path / "kept")
    copies = [shutil.copytree(folder, tmp_path / "before")]
    for step in STEPS:
        rotate(folder, step)
        rotate(folder, step)
        copies.append(shutil.copytree(folder, tmp_path / step))
    return copies


def compared(first, second):
    return holders_of({"h0": read_trust(first, H0), "h1": read_trust(second, H1)})


@in_loop
async def test_machines_that_are_one_step_apart_accept_each_other(stages):
    for pair in pairwise(stages):
        for one, other in (pair, pair[::-1]):
            await (await Echo().start(one)).still_serves(other)
            assert ProbeCipher(one).open(ProbeCipher(other).seal(b"ping")) == b"ping"
            assert not describe_conflict(compared(one, other))
            assert "are at different steps" in describe_change(compared(one, other))


def test_nothing_old_is_left_after_the_last_step(stages):
    before, after = stages[0], stages[-1]
    assert {each.relative_to(before) for each in before.rglob("*")} == {
        each.relative_to(after) for each in after.rglob("*")
    }
    assert read_trust(after, H0).refuses(read_trust(before, H1)) == "ca.pem"
    with pytest.raises(ValueError, match="no probe key"):
        ProbeCipher(after).open(ProbeCipher(before).seal(b"ping"))
    assert not describe_change(compared(after, after))


@pytest.mark.parametrize(
    ("taken", "step", "advice"),
    [(0, "issue", "trust"), (0, "drop", "trust"), (1, "drop", "issue"), (2, "trust", "drop")],
)
def test_a_step_out_of_order_is_refused(stages, taken, step, advice):
    with pytest.raises(tls.CredentialsError, match=f"run `--rotate {advice}` first"):
        rotate(stages[taken], step)


@in_loop
async def test_processes_that_run_on_follow_a_folder_that_is_replaced(tmp_path):
    folder = issue(tmp_path / "credentials")
    server, caller, cipher = await Echo().start(folder), Network(H1, folder), ProbeCipher(folder)
    old = folder.rename(tmp_path / "old")
    issue(folder)
    await server.still_serves(folder)
    link = caller.link((await Echo().start(folder)).address, C0, bytes, print)
    await until(lambda: link.connected)
    link.close()
    await until(lambda: cipher.seal(b"") and opens(cipher, ProbeCipher(folder).seal(b"ping")))

    link, _ = server.link(H1, old, backlog_bytes=100)
    link.send(frame(b"stale"))
    await until(lambda: "one of the two has other credentials" in link.trouble)
    link.close()
    assert server.heard == [(H0, b"well")]
    told = describe_conflict(holders_of(server.network.trusts()))
    assert "the ca.pem on h1 does not accept the certificate of c0" in told


def opens(cipher, data):
    try:
        return cipher.open(data)
    except ValueError:
        return b""


@pytest.mark.parametrize(
    ("file", "cause"), [("ca.pem", "is from an authority that"), ("host/h0.pem", "Copy both")]
)
def test_a_half_copied_folder_starts_nothing_and_changes_nothing(tmp_path, file, cause):
    folder, other = issue(tmp_path / "one"), issue(tmp_path / "other")
    running = Keyring(folder, H0)
    before = running.trust
    shutil.copy(other / file, folder / file)
    with pytest.raises(tls.CredentialsError, match=cause):
        Network(H0, folder)
    wait_for(lambda: running.trust.fault)
    assert running.trust.issuer == before.issuer
    assert cause in describe_conflict(holders_of({"h0": running.trust}))
    shutil.copytree(other, folder, dirs_exist_ok=True)
    wait_for(lambda: running.trust == read_trust(other, H0))


def test_a_rank_follows_an_agent_that_restarts_with_another_folder(tmp_path):
    def start_agent(folder):
        Paths(tmp_path / "state", tmp_path / "run", None, issue(folder)).create()

    start_agent(tmp_path / "first")
    rank = Keyring(tmp_path / "run" / CREDENTIALS, H0)
    start_agent(tmp_path / "second")
    wait_for(lambda: rank.trust == read_trust(tmp_path / "second", H0))


def wait_for(condition):
    deadline_s = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


def test_a_probe_key_that_was_not_copied_is_named(stages):
    shutil.copy(stages[0] / "probe.key", stages[2])
    assert "the probe.key on h0 does not accept" in describe_conflict(compared(*stages[2:]))


def test_init_makes_no_authority_beside_certificates_of_another(tmp_path):
    folder, other = issue(tmp_path / "one"), issue(tmp_path / "other")
    init = partial(write_credentials, folder, {}, ["h0"])
    for name in ("ca.pem", "ca.key"):
        (folder / name).unlink()
    with pytest.raises(tls.CredentialsError, match="would not accept the certificates beside it"):
        init()
    for name in ("ca.pem", "ca.key"):
        shutil.copy(other / name, folder)
    with pytest.raises(tls.CredentialsError, match=r"h0\.pem is from an authority"):
        init()


def test_a_repeated_drop_says_that_it_dropped_nothing(stages):
    assert [rotate(stages[2], "drop") for _ in range(2)] == [True, False]


@in_loop
async def test_a_listener_that_nobody_calls_drops_the_old_authority(stages):
    files = (await Echo().start(stages[2])).network.keyring._files
    rotate(stages[2], "drop")
    await until(lambda: files.value.trust == read_trust(stages[3], C0))


@in_loop
async def test_a_host_whose_certificate_was_dropped_is_told_so_by_its_link_and_by_doctor(
    stages, monkeypatch
):
    monkeypatch.setattr(doctor, "HANDSHAKE_S", 60)
    server = await Echo().start(stages[3])
    table = SimpleNamespace(name="c0", urgent_address=lambda host: server.address)
    checks = [await asyncio.to_thread(doctor._greet, each, H0, table) for each in stages[1:3]]
    assert [each.level for each in checks] == ["FAIL", "ok"] and tls.TURNED_AWAY in checks[0].text
    link, _ = server.link(H0, stages[1])
    await until(lambda: link.trouble == tls.TURNED_AWAY)
    link.close()


def test_a_client_that_lasts_follows_the_authority_and_its_token(tmp_path, monkeypatch):
    def exchange(endpoint, trust, target, headers, timeout_s):
        used.append((trust.get_ca_certs(), headers["Authorization"]))
        return Answer(endpoint, 200, b"")

    def connect():
        return client.Client(["127.0.0.1"], folder, read_tokens(folder)["reader"])

    monkeypatch.setattr(client, "exchange", exchange)
    folder, used = issue(tmp_path / "credentials"), []
    (lasting := connect()).check_health()
    shutil.rmtree(folder)
    lasting.check_health()
    issue(folder)
    lasting.check_health()
    connect().check_health()
    assert used[0] == used[1] != used[2] == used[3]
