import asyncio
import json
import socket
import subprocess
import sys
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.cli import read
from firstfault.cli.main import COMMANDS
from firstfault.config.cluster import load_config
from firstfault.coordinator.api.client import Client
from firstfault.report.models import EventPage
from firstfault.store.segments import Segments
from tests.operator.staged import Ledger, reserved_port, run, serving
from tests.store.batches import batch


def test_status_says_whether_to_act(url, ledger):
    calm = run("status")
    assert calm.exit_code == 0
    assert "2 of 3 replicas are training; replica 1 healing" in calm.output
    assert run("pause", "--reason", "upgrade").exit_code == 0
    paused = run("status")
    assert paused.exit_code == 4
    assert "ACT NOW: Plans are paused" in paused.output
    assert "plans paused (upgrade)" in run("history").output


@pytest.mark.parametrize(
    "command", ["status", "incidents", "explain", "explain --full", "why h2", "hosts -l"]
)
def test_a_log_line_cannot_steer_the_terminal(url, command):
    output = run(*command.split(), color=True).output
    assert "h2" in output
    assert not any(part in output for part in ("\x1b[2J", "\r", "\nforged", "\u202e"))


def test_time_after_a_replica_sat_out_is_not_called_lost(url, ledger):
    now_ns, ruling = time.time_ns(), ledger.records(records.Ruling)[0]
    ledger.add(records.SitOut((2,), "all waiting ends there", b""), wall_ns=now_ns)
    assert "replica 2 sitting out" in run("status").output
    verdict = replace(ruling.verdict, hosts=("h4",))
    ledger.add(records.Ruling(verdict, ruling.bundle), wall_ns=now_ns + 4 * 10**9)
    assert "sat out  4.0 s before the verdict" in run("explain").output
    assert "because  all waiting ends there" in run("explain").output
    assert "sat out" not in run("explain", 1).output


def test_why_answers_for_the_innocent_too(url):
    assert "h2 is quarantined" in run("why", "h2").output
    answer = json.loads(run("why", "h3", "--json").output)
    assert answer["answer"] == "h3 was not blamed in any incident."
    assert {"victim", "restarted"} <= {mention["part"] for mention in answer["mentions"]}
    assert "replacement" in run("why", "spare0").output
    unknown = run("why", "h77")
    assert (unknown.exit_code, "h77" in unknown.stderr) == (1, True)


def test_hostlists_go_in_and_come_out(url, ledger, tmp_path):
    assert run("hosts", "--standing", "holding", "--hostlist").output == "h[0-1,4-5],spare[0-1]\n"
    (tmp_path / "saved.txt").write_bytes(b"\xef\xbb\xbfnew[08-10]\r\nnew12 # rack 4\r\n")
    assert run("spares", "add", "@saved.txt", "-", input="extra1, extra2\n").exit_code == 0
    (added,) = ledger.records(records.AddSpares)
    assert set(added.hosts) == {"new08", "new09", "new10", "new12", "extra1", "extra2"}


def test_an_empty_hostlist_does_not_mean_every_host(url):
    result = run("hosts", "-", "--hostlist", input="")
    assert (result.exit_code, result.stdout) == (2, "")


def test_an_empty_reason_does_not_lift_everything_against_a_host(url, ledger):
    result = run("release", "--eviction", "", "h2")
    assert (result.exit_code, ledger.records(records.Release)) == (2, [])
    assert "--eviction" in result.stderr


@pytest.mark.parametrize("command", ["stop", "evict h0", "restart --full --reason x"])
def test_harm_needs_a_yes(url, ledger, command):
    before = len(ledger.values)
    result = run(*command.split())
    assert (result.exit_code, len(ledger.values)) == (2, before)
    assert "--yes" in result.stderr


def test_an_export_replays_and_never_overwrites_another(url, tmp_path):
    assert run("export", "--trace").exit_code == 0
    folder = tmp_path / "incident-1"
    assert run("replay", folder, "--json").stdout_bytes == (folder / "verdict.json").read_bytes()
    trace = json.loads((folder / "trace.json").read_text())["traceEvents"]
    assert sum(item["ph"] == "X" for item in trace) == 6
    assert any(item["ph"] == "f" for item in trace)
    (folder / "bundle.msgpack.zst").write_bytes(b"another incident")
    assert run("export").exit_code == 1
    assert (folder / "bundle.msgpack.zst").read_bytes() == b"another incident"


def test_a_ticket_names_the_host_and_quotes_its_record_as_text(url):
    text = run("report", "--incident", 1).output
    assert "shows a fault of h2" in text
    assert "h2 is quarantined" in text
    assert "Xid 79 <img" in text
    assert "\x1b" not in text
    assert "there is no incident 2" in run("report", "--incident", 2).output


def test_any_live_coordinator_will_do(url, tmp_path_factory):
    behind = Ledger()
    behind.state = "catching_up"
    with (
        reserved_port() as dead,
        socket.create_server(("127.0.0.1", 0)) as frozen,
        serving(tmp_path_factory.mktemp("behind"), behind) as stale,
    ):
        others = f"127.0.0.1:{dead},127.0.0.1:{frozen.getsockname()[1]},{stale}"
        assert len(json.loads(run("incidents", "--json", "-e", f"{others},{url}").stdout)) == 1
        assert "may be old" in run("incidents", "-e", stale).stderr
        assert run("status", "-e", f"127.0.0.1:{dead}").exit_code == 3


def test_patience_gets_a_slow_majoritys_confirmation(url, ledger):
    async def slow(timeout_s):
        await asyncio.sleep(0.3)
        return len(ledger.values)

    ledger.barrier = slow
    assert "may be old" in run("status").stderr
    assert run("status", "--patience", "20").stderr == ""


def test_following_a_coordinator_that_is_in_no_majority_warns_once(monkeypatch):
    pages = [EventPage((), "c", False)] * 5 + [KeyboardInterrupt]
    monkeypatch.setattr(Client, "events", Mock(side_effect=pages))
    monkeypatch.setattr(Client, "stale", property(lambda _: True, lambda *_: None), raising=False)
    monkeypatch.setattr(read, "STALE_FOR_S", 0.0)
    assert run("events", "--follow", "-e", "127.0.0.1:1").stderr.count("in no majority") == 1


def test_a_cursor_goes_back_to_the_coordinator_that_gave_it(tmp_path, url, ledger):
    other = tmp_path / "other"
    batches = [batch(1, 2, "h0"), batch(1, 2, "h1")]
    for data, order in ((tmp_path / "data/c0", batches), (other / "data/c1", batches[::-1])):
        Segments(data / "bulk-0", 1 << 20, 1 << 30, 60).append(order)
    with serving(other, ledger, name="c1") as second:
        first = run("events", "--json", "-n", 2, "-e", second)
        cursor = first.stderr.split()[-1]
        rest = run("events", "--json", "--cursor", cursor, "-e", f"{url},{second}")
    rows = (first.stdout + rest.stdout).splitlines()
    assert [json.loads(row)["host"] for row in rows] == ["h1", "h1", "h0", "h0"]
    assert "from coordinator c1" in run("events", "--cursor", cursor, "-e", url).stderr


@pytest.mark.parametrize("elastic", [True, False])
def test_stop_says_when_it_saves_no_checkpoint(url, ledger, elastic):
    ledger.add(records.Begin(replace(ledger.records(records.Begin)[0].job, elastic=elastic)))
    assert ("No checkpoint is saved" in run("stop").stderr) != elastic


def test_help_loads_nothing_heavy():
    names = [
        name
        for name, (module, _) in COMMANDS.items()
        if module in ("read", "operate", "init", "doctor")
    ]
    script = (
        "import sys; from firstfault.cli.main import main\n"
        f"for name in {names}: main([name, '--help'], standalone_mode=False)\n"
        "sys.exit(' '.join({'httpx', 'pydantic', 'numpy', 'fastapi'} & set(sys.modules)) or 0)"
    )
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


def test_init_writes_a_cluster_that_doctor_accepts(tmp_path):
    made = run("init", "-o", tmp_path, "--hosts", "gpu[01-08]", "--spares", "gpu09, gpu10", "--tp", 8,
               "--pp", 2, "--elastic", "--", "python", "train.py", "--lr", "3e-4")  # fmt: skip
    assert made.exit_code == 0, made.output
    path = tmp_path / "firstfault.toml"
    config = load_config(path)
    assert (config.job.dp, config.job.spares) == (4, ("gpu09", "gpu10"))
    assert config.agent.command == ("python", "train.py", "--lr", "3e-4")
    checked = run("doctor", "-c", path, "--offline")
    assert checked.exit_code == 0
    assert "a fault restarts 2 of 8 hosts" in checked.output

    before = path.read_bytes(), (tmp_path / "credentials/ca.pem").read_bytes()
    assert run("init", "-o", tmp_path, "--hosts", "other1").exit_code == 1
    assert run("init", "-o", tmp_path, "--add-hosts", "gpu11").exit_code == 0
    assert (tmp_path / "credentials/host/gpu11.pem").exists()
    assert (path.read_bytes(), (tmp_path / "credentials/ca.pem").read_bytes()) == before

    (tmp_path / "credentials/coordinator/c1.pem").unlink()
    checked = run("doctor", "-c", path, "--offline")
    assert (checked.exit_code, "c1.pem" in checked.output) == (1, True)


def test_doctor_checks_a_host_before_there_is_a_job(tmp_path, monkeypatch):
    monkeypatch.setattr(socket, "gethostname", lambda: "gpu1.example")
    assert run("init", "-o", tmp_path, "--add-hosts", "gpu1").exit_code == 0
    output = run("doctor", "-c", tmp_path / "firstfault.toml", "--offline").output
    assert "host gpu1's certificate" in output and "/dev/kmsg" in output


def test_init_writes_nothing_for_a_shape_that_does_not_fit(tmp_path):
    result = run(
        "init", "-o", tmp_path, "--hosts", "a[1-3]", "--tp", 8, "--dp", 2, "--spares", "a3"
    )
    assert result.exit_code == 1
    assert "job.hosts" in result.stderr and "job.spares" in result.stderr
    assert not list(tmp_path.iterdir())
