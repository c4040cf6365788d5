"""The ranks' own connections."""

import queue
import socket
import ssl
from contextlib import suppress

import pytest

pytest.importorskip("torch")

from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import Config
from firstfault.config.loading import validate
from firstfault.job.view import View
from firstfault.rank.driver.messages import News
from firstfault.rank.fence import Sender
from firstfault.torch.transport.mesh import Mesh
from firstfault.wire.credentials import write_credentials


def test_a_message_waits_for_its_rank_and_arrives_over_tls_with_the_senders_host(tmp_path):
    write_credentials(tmp_path, {"c0": "127.0.0.1"}, ["h0", "h1"])
    port = free_ports(4)
    tables = {
        "credentials": str(tmp_path),
        "coordinator": [{"name": "c0"}],
        "network": {"addresses": {"h0": f"127.0.0.1:{port}", "h1": f"127.0.0.1:{port + 2}"}},
    }
    config, received = validate(tables, Config), queue.SimpleQueue()
    sender = Mesh(config, ("h0", 0), 2, lambda *got: None)
    receiver = Mesh(config, ("h1", 3), 2, lambda *got: received.put(got))
    news = News(Sender(0, 0, 1), View(number=4))
    sender.start()
    sender.send([("h1", 3)], news)
    receiver.start()
    assert received.get(timeout=60) == ("h0", news)
    sender.keep_only(lambda _: False)


def test_closing_ends_the_connection_of_a_caller_in_mid_handshake(tmp_path):
    write_credentials(tmp_path, {"c0": "127.0.0.1"}, ["h0"])
    tables = {
        "credentials": str(tmp_path),
        "coordinator": [{"name": "c0"}],
        "network": {"addresses": {"h0": f"127.0.0.1:{free_ports(1)}"}},
    }
    mesh = Mesh(validate(tables, Config), ("h0", 0), 1, lambda *got: None)
    mesh.start()
    hello, context = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="h0").do_handshake()
    with socket.create_connection(mesh.address, timeout=30) as caller:
        caller.sendall(hello.read())
        assert caller.recv(1)
        mesh.close()
        with suppress(ConnectionResetError):
            while caller.recv(65536):  # a time-out, if it was left open
                pass
