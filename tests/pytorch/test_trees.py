"""The trees of links that carry a group's host memory, with a thread for each twin."""

import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

torch = pytest.importorskip("torch")

from firstfault.evidence.logs.classify import classify  # noqa: E402
from firstfault.torch.transport import copying, summing  # noqa: E402
from firstfault.torch.transport.copying import Sockets  # noqa: E402
from firstfault.torch.transport.groups import Aborted, end_threads  # noqa: E402
from firstfault.torch.transport.trees import Trees, layout  # noqa: E402
from tests.pytorch.test_buckets import TWINS, Job, Twin  # noqa: E402


@pytest.fixture
def twins(monkeypatch):
    """Runs a function in every twin, and returns their futures."""
    monkeypatch.setattr(summing, "CHUNK_BYTES", 256)
    pool, opened = ThreadPoolExecutor(64), []

    def start(size, work, with_cards=lambda *_: None):
        cards, have_met = {}, threading.Barrier(size)
        opened.extend(Sockets() for _ in range(size))

        def twin(index):
            def exchange(card):
                cards[index] = card
                have_met.wait()
                with_cards(index, cards)
                return cards.values()

            formed.append(trees := Trees("127.0.0.1", exchange, index, size, opened[index]))
            return work(trees)

        return [pool.submit(twin, index) for index in range(size)]

    formed, start.sockets = [], opened
    yield start
    for each in opened:
        each.close()
    pool.shutdown()
    for each in formed:
        each.abort()
        each.close()


def results(futures):
    return [each.result(60) for each in futures]


def tensors_of(index):
    draw = torch.Generator().manual_seed(index)
    kinds = torch.float32, torch.float64, torch.bfloat16, torch.float16
    return [torch.randn(n, generator=draw).to(kind) for n in (0, 1, 65, 1001) for kind in kinds]


def add_up(trees):
    waits = list(map(trees.reduce, own := tensors_of(trees.index)))
    trees.exchange(b"")
    for wait in waits:
        wait()
    return own


@pytest.mark.parametrize("size", [1, 2, 3, 4, 7, 23])
def test_every_twin_gets_the_same_bits_of_the_right_sum(twins, size):
    columns = zip(*results(twins(size, add_up)), strict=True)
    for sums, given in zip(columns, zip(*map(tensors_of, range(size)), strict=True), strict=True):
        assert all(each.equal(sums[0]) for each in sums)
        rounding = 2 * size * torch.finfo(sums[0].dtype).eps
        assert ((sums[0] - sum(each.double() for each in given)).abs() <= rounding).all()


@pytest.mark.parametrize("size", [1, 2, 23])
def test_messages_and_broadcasts_reach_just_whom_they_are_for(twins, size):
    def letter(of, to):
        return bytes([of, to]) * (of * to % 3) * 40_000

    def talk(trees):
        own = trees.index
        assert trees.exchange(bytes(own)) == [bytes(each) for each in range(size)]
        got = trees.swap({to: letter(own, to) for to in range(size) if letter(own, to)})
        assert got == [letter(of, own) for of in range(size)]
        for root in range(size):
            trees.broadcast(tensor := torch.arange(200) + own, root)()
            assert tensor.equal(torch.arange(200) + root)
        return trees.combine(bytes([own]), b"".join)

    (combined,) = set(results(twins(size, talk)))
    assert sorted(combined) == list(range(size))


@pytest.mark.parametrize("size", [8, 191, 192, 1024])
def test_a_rank_has_as_few_links_and_sends_as_little_with_any_number_of_twins(size):
    for place in range(size):
        links = [len(t.children(place)) + (t.parent(place) is not None) for t in layout(size)]
        assert sum(links) <= 13 and sum(links[1:]) / len(links[1:]) <= 2


def test_a_group_that_waits_for_a_twin_to_connect_can_be_cancelled(twins):
    is_stopped, may_go = threading.Event(), threading.Event()

    def stop(index, _):
        if index == 2:
            is_stopped.set()
            may_go.wait()

    futures = twins(3, add_up, stop)
    is_stopped.wait()
    for each in twins.sockets:
        each.close()
    errors = [each.exception(60) for each in futures[:2]]
    may_go.set()
    assert all(isinstance(each, OSError | RuntimeError) for each in errors)


def test_a_twin_that_gives_up_fails_the_sum_in_every_other(twins):
    have_formed = threading.Barrier(9)

    def work(trees):
        have_formed.wait()
        if trees.index == 5:
            return trees.close()
        with pytest.raises(RuntimeError, match=r"Connection closed by peer \[127\.0\.0\.1\]:\d"):
            trees.reduce(torch.ones(3))()

    results(twins(9, work))


def test_a_connection_without_the_token_takes_no_twins_place(twins):
    have_called = threading.Barrier(2)

    def call_first(index, cards):
        port = struct.unpack_from("<IH", cards[1 - index])[1]
        with socket.create_connection(("127.0.0.1", port)) as sock:
            sock.sendall(struct.pack("<16sBI", b"", 0, index))
        have_called.wait()

    first, second = results(twins(2, add_up, call_first))
    assert all(map(torch.equal, first, second))


def test_a_sum_that_is_made_again_has_the_same_bits(twins):
    def again(trees):
        sums = [tensors_of(trees.index)[8] for _ in range(4)]
        for each in sums:
            trees.reduce(each)()
        return all(each.equal(sums[0]) for each in sums)

    assert all(results(twins(7, again)))


SIZE = 7
EVERY_LINK = [
    (number, child)
    for number, tree in enumerate(layout(SIZE))
    for child in range(SIZE)
    if tree.parent(child) is not None
]


def sum_and_talk(trees):
    wait = trees.reduce(torch.ones(1000))
    trees.exchange(b"")
    wait()
    trees.combine(b"", min)


@pytest.mark.parametrize(("tree", "child"), EVERY_LINK)
def test_any_link_that_is_cut_fails_every_twin(twins, tree, child):
    have_formed = threading.Barrier(SIZE)

    def work(trees):
        if trees.index == child:
            trees._nodes[tree].parent._sock.shutdown(socket.SHUT_RDWR)
        have_formed.wait()
        with pytest.raises(RuntimeError, match="Connection closed by peer") as raised:
            sum_and_talk(trees)
        return str(raised.value)

    errors = results(twins(SIZE, work))
    assert {classify(f"[rank0]: RuntimeError: {each}").kind for each in errors} == {"remote_closed"}


@pytest.mark.parametrize("way", ["read_into", "write"])
@pytest.mark.parametrize("tree", [0, 1], ids=["messages", "sums"])
def test_a_link_that_falls_silent_holds_nobody_who_aborts(tree, way):
    """Its end in the last twin drops all that it is given, or is never read."""
    job, is_cut, may_end = Job(Twin() for _ in range(TWINS)), threading.Event(), threading.Event()
    job.form()
    groups = [twin.twins.group for twin in job]
    link = groups[-1].backend._nodes[tree].parent
    silent = {
        "write": lambda _: is_cut.set(),
        "read_into": lambda _: (is_cut.set(), may_end.wait()),
    }
    setattr(link, way, silent[way])

    def step(twin):
        call = twin.twins.group.reduce(torch.ones(3))
        twin.twins.exchange(b"")
        twin.twins.wait_for(call)
        twin.twins.exchange(b"")

    with ThreadPoolExecutor(TWINS) as pool:
        steps = [pool.submit(step, twin) for twin in job]
        assert is_cut.wait(60)
        for group in groups:
            group.abort()
        assert isinstance(steps[-1].exception(60), Aborted)
    job.form()
    job.plain_step()
    may_end.set()
    end_threads(groups)
    assert not any(group.is_alive for group in groups)
    job.end()


def test_connecting_to_a_twin_that_never_answers_ends(monkeypatch):
    """Linux drops the SYNs for a listener whose queue is full."""
    monkeypatch.setattr(copying, "CONNECT_S", 0.2)
    with socket.create_server(("127.0.0.1", 0), backlog=0) as deaf:
        card = struct.pack("<IH16s", 0, deaf.getsockname()[1], b"") + b"127.0.0.1"
        with (
            socket.create_connection(deaf.getsockname()),
            pytest.raises(RuntimeError, match="timed out") as raised,
        ):
            Trees("127.0.0.1", lambda own: [card, own], 1, 2, Sockets())
    assert classify(f"[rank0]: RuntimeError: {raised.value}").kind == "connect_failed"
