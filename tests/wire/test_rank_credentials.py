"""Ranks that cannot read their host's key prove their host to each other, and to nobody else."""

import ssl
from contextlib import suppress

import pytest

from firstfault.wire import tls
from firstfault.wire.credentials import rotate, write_credentials, write_rank_credentials
from firstfault.wire.keyring import read_trust
from firstfault.wire.peers import Peer

H0, H1, C0 = Peer("host", "h0"), Peer("host", "h1"), Peer("coordinator", "c0")


def handshake(client, server):
    """Who the server takes its caller to be. Raises SSLError if either refuses the other."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = client.wrap_bio(down, up), server.wrap_bio(up, down, server_side=True)
    for end in ends * 3:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return tls.peer_of(ends[1].getpeercert())


@pytest.fixture
def site(tmp_path):
    write_credentials(tmp_path / "site", {"c0": "127.0.0.1"}, ["h0", "h1"])
    return tmp_path / "site"


def of_ranks(site, peer, name=""):
    write_rank_credentials(site, peer.name, folder := site.parent / f"{peer.name}{name}")
    read_trust(folder, peer)
    return folder


def test_they_meet_each_other_and_no_coordinator_accepts_them(site):
    caller = tls.client_context(of_ranks(site, H0), H0)
    assert handshake(caller, tls.server_context(of_ranks(site, H1), H1)) == H0
    caller.load_verify_locations(tls.authority_path(site))
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(caller, tls.server_context(site, C0))


def test_their_folder_holds_no_secret_of_the_hosts(site):
    files = [path for path in of_ranks(site, H0).rglob("*") if path.is_file()]
    assert sorted(path.name for path in files) == ["ca.pem", "h0.pem"]
    own_key = tls.certificate_path(site, H0).read_text().partition("-----END")[0]
    assert all(own_key not in path.read_text() for path in files)


def test_hosts_that_are_one_step_apart_in_a_change_meet_and_the_old_ones_are_then_refused(site):
    first = before = of_ranks(site, H0)
    for step in ("trust", "issue", "drop"):
        rotate(site, step)
        after = of_ranks(site, H1, step)
        assert handshake(tls.client_context(before, H0), tls.server_context(after, H1)) == H0
        before = of_ranks(site, H0, step)
    with pytest.raises(ssl.SSLError):
        handshake(tls.client_context(first, H0), tls.server_context(after, H1))
