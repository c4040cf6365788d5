"""No background task dies unseen, and no link ends for an error that it did not expect."""

import ast
import asyncio
import threading
from pathlib import Path

import pytest

from firstfault import tasks
from firstfault.wire.addresses import MAX_LOOKUPS, AddressBook
from firstfault.wire.network import Network
from firstfault.wire.peers import Address
from tests.wire.test_network import C0, H0, Echo, in_loop, issue
from tests.wire.waiting import until


def no_thread(thread):
    raise RuntimeError("can't start new thread")


@in_loop
async def test_the_error_of_a_task_reaches_the_loops_handler_though_the_task_is_kept():
    seen = []
    asyncio.get_running_loop().set_exception_handler(lambda _, c: seen.append(c["exception"]))

    async def fail():
        raise KeyError("lost")

    task = tasks.start(fail())
    await until(lambda: seen)
    assert seen == [task.exception()]


@in_loop
async def test_a_lasting_task_is_reported_and_started_again_until_it_returns():
    errors, told = [KeyError("b"), ValueError("a")], []

    async def work():
        if errors:
            raise errors.pop()

    await tasks.keep_running("the check", work, told.append)
    assert told == ["the check failed: ValueError('a')", "the check failed: KeyError('b')"]


@in_loop
async def test_a_link_by_name_is_made_once_threads_can_be_had_again(tmp_path, monkeypatch):
    secure = issue(tmp_path / "credentials")
    await (echo := Echo()).start(secure)
    network = Network(H0, secure)
    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", no_thread)
        link = network.link(Address("localhost", echo.listener.address.port), C0, bytes, print)
        await until(lambda: "no thread" in link.trouble)
    await until(lambda: link.connected)


@in_loop
async def test_a_link_outlives_an_error_that_it_does_not_expect(monkeypatch):
    await (echo := Echo()).start(None)
    with monkeypatch.context() as patch:
        patch.setattr(AddressBook, "get", lambda *_: 1 / 0)
        link = Network(H0, None).link(echo.listener.address, C0, bytes, print)
        await until(lambda: "ZeroDivisionError" in link.trouble)
    await until(lambda: link.connected)


def test_look_ups_that_got_no_thread_take_no_room(monkeypatch):
    book = AddressBook()
    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", no_thread)
        for number in range(MAX_LOOKUPS):
            with pytest.raises(OSError, match="no thread"):
                book.resolve(f"h{number}")
    assert book.resolve("localhost") == "127.0.0.1"


def test_no_other_module_starts_a_task_outside_a_task_group():
    """A linter's ban of a name cannot see `loop.create_task`."""

    def bare_calls(tree):
        items = (node for node in ast.walk(tree) if isinstance(node, ast.withitem))
        groups = {ast.unparse(i.optional_vars) for i in items if "TaskGroup()" in ast.unparse(i)}
        for node in ast.walk(tree):
            is_start = getattr(node, "attr", "") in ("create_task", "ensure_future")
            if is_start and ast.unparse(node.value) not in groups:
                yield node.lineno

    sources = {path: path.read_text() for path in Path(tasks.__file__).parent.rglob("*.py")}
    del sources[Path(tasks.__file__)]
    assert not [(path, at) for path, text in sources.items() for at in bare_calls(ast.parse(text))]
