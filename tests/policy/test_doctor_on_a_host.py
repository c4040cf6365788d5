"""A host holds its own certificate and no token, and `doctor` is run there as the manual says."""

import shutil
import socket
import threading
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from firstfault.cli.main import main
from firstfault.config.cluster import load_config
from firstfault.wire import tls
from firstfault.wire.frames import VERSION, Hello, frame
from firstfault.wire.peers import Peer

CONFIG = 'credentials = "credentials"\n[[coordinator]]\nname = "c0"\nhost = "127.0.0.1"\n'


def answer_as(name, listener, folder):
    context = tls.server_context(folder, Peer("coordinator", name))
    with suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as secured:
        secured.sendall(frame(Hello(VERSION, "coordinator", name)))


def test_it_checks_the_handshake_that_its_agent_will_make(tmp_path, monkeypatch):
    monkeypatch.setattr(socket, "gethostname", lambda: "gpu1")
    CliRunner().invoke(main, ["init", "-o", str(tmp_path), "--add-hosts", "gpu1"])
    shutil.rmtree(tmp_path / "credentials/tokens")
    path = tmp_path / "host.toml"

    def doctor(answered_by):
        with ExitStack() as stack:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            path.write_text(f"{CONFIG}urgent_ports = [{listener.getsockname()[1]}]\n")
            folder = load_config(path).credentials
            server = threading.Thread(target=answer_as, args=(answered_by, listener, folder))
            listener.settimeout(30)
            server.start()
            stack.callback(server.join)
            return CliRunner().invoke(main, ["doctor", "-c", str(path)])

    checked = doctor("c0")
    assert (checked.exit_code, "this host reaches it" in checked.output) == (0, True)
    checked = doctor("c1")
    assert (checked.exit_code, "answered by coordinator c1" in checked.output) == (1, True)


@pytest.mark.parametrize("is_here", [True, False])
def test_it_knows_a_coordinators_machine_by_its_address(tmp_path, monkeypatch, is_here):
    own = SimpleNamespace(address="192.0.2.7" if is_here else "192.0.2.8")
    monkeypatch.setattr("psutil.net_if_addrs", lambda: {"eth0": [own]})
    options = ("--coordinators", "192.0.2.7", "--add-hosts", "gpu[1-2]")
    CliRunner().invoke(main, ["init", "-o", str(tmp_path), *options])
    (tmp_path / "credentials/coordinator/c0.pem").unlink()
    done = CliRunner().invoke(main, ["doctor", "--offline", "-c", f"{tmp_path}/firstfault.toml"])
    assert (done.exit_code, "are not checked" in done.output) == (is_here, not is_here)


@pytest.mark.parametrize("option", ["--observe-only", "--spares=s0", "--max-full-restarts=0"])
def test_init_refuses_an_option_of_a_job_if_there_is_none(tmp_path, option):
    done = CliRunner().invoke(main, ["init", "-o", str(tmp_path), "--add-hosts", "gpu1", option])
    assert done.exit_code == 2 and "describes a job" in done.output and not any(tmp_path.iterdir())
