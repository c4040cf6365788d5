"""A log at its size limit is rotated, whoever else has come to use its name."""

import errno
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from firstfault.agent.shell import waiter

LIMIT = 8
CALLS = ["stat", "replace", "open"]  # after or before each of which a process may be paused


@pytest.fixture
def log(tmp_path, monkeypatch):
    """`ulimit -f` would bind the test's own output too."""
    write = os.write

    def limited(descriptor, data):
        if ".log" not in os.readlink(f"/proc/self/fd/{descriptor}"):
            return write(descriptor, data)
        if (room := LIMIT - os.fstat(descriptor).st_size) <= 0:
            raise OSError(errno.EFBIG, "File too large")
        return write(descriptor, data[:room])

    monkeypatch.setattr(os, "write", limited)
    return tmp_path / "rank-0-g0.log"


@pytest.fixture
def copier(log):
    """Gives a function that has the new copier copy these bytes."""
    with ExitStack() as opened:

        def make(**options):
            reading, writing = os.pipe2(os.O_NONBLOCK)
            file = os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
            made = waiter.Copier(reading, file, str(log), **options)
            opened.callback(made.close)
            opened.callback(os.close, writing)
            return lambda data: (os.write(writing, data), made.copy())

        yield make


def pause_at(monkeypatch, name, meanwhile):
    plain = getattr(os, name)

    def paused(*arguments, **options):
        monkeypatch.setattr(os, name, plain)
        if name == "stat":
            found = plain(*arguments, **options)
            meanwhile()
            return found
        meanwhile()
        return plain(*arguments, **options)

    monkeypatch.setattr(os, name, paused)


def both(log):
    return [path.exists() and path.read_bytes() for path in (Path(f"{log}.1"), log)]


def test_the_last_two_files_are_kept(log, copier):
    copier()(b"a" * LIMIT + b"b" * LIMIT + b"end")
    assert both(log) == [b"b" * LIMIT, b"end"]
    assert len(list(log.parent.iterdir())) == 2


@pytest.mark.parametrize("call", CALLS)
def test_a_paused_waiter_never_touches_the_log_of_a_later_rank(log, copier, monkeypatch, call):
    def start_another():
        waiter.retire_log(str(log))
        copier()(b"n" * LIMIT + b"new")

    (old := copier())(b"o" * LIMIT)
    pause_at(monkeypatch, call, start_another)
    old(b"old")
    old(b"old")
    assert both(log) == [b"n" * LIMIT, b"new"]


@pytest.mark.parametrize("call", [None, *CALLS])
def test_an_agent_that_copies_goes_on_where_its_stand_in_has_rotated(
    log, copier, monkeypatch, call
):
    """Both copy for a rank whose waiter was killed."""
    agent, stand_in = copier(owns_name=True), copier(owns_name=True)
    agent(b"a" * LIMIT)
    if call:
        pause_at(monkeypatch, call, lambda: stand_in(b"mid"))
    else:
        stand_in(b"mid")
    agent(b"en")
    agent(b"d")
    assert both(log) == [b"a" * LIMIT, b"midend"]
