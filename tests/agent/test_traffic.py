"""The counters say which ports the job uses, and where its packets are lost."""

import ctypes
import socket
import struct
from contextlib import contextmanager, suppress
from functools import partial

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import Count, Counters, NoInventory
from firstfault.agent.core.stillness import PAST_S
from firstfault.agent.shell import counters as reading
from firstfault.agent.shell.counters import CounterReader, connections
from firstfault.evidence.positions import Op, PortUse
from tests.agent.driver import JOB, PORT_DOWN, Driver
from tests.agent.test_trust import complete, is_down
from tests.operator.staged import until

SO_ATTACH_FILTER, RETURN = 26, 6


class Kernel(NoInventory):
    def __init__(self, bytes_per_s):
        self.bytes_per_s, self.loss, self.stuck_s = bytes_per_s, 0.0, 0.0
        self._at_s, self._resent = 0.0, 0.0

    def counters(self, now_s):
        self._resent += 1000 * self.loss * (now_s - self._at_s)
        self._at_s = now_s
        port = Count(int(now_s * self.bytes_per_s))
        peer = Count(0, int(1000 * now_s), int(self._resent), self.stuck_s)
        return Counters(now_s, {"mlx5_1": port}, {"ens7f1np1": "mlx5_1"}, {"h1": peer})


USED, IDLE = 1 << 20, 200


UNCHANGED = replace(JOB, elastic=False)  # whose ranks have trained after any one operation


def went_on_without_a_port(inventory):
    driver = Driver.training(UNCHANGED, inventory=inventory)
    for rank in (0, 1):
        complete(driver, rank, dp=5, pp=5)
    driver.do("on_lines", [PORT_DOWN])
    assert is_down(driver) == (inventory.bytes_per_s == USED)
    for rank in (0, 1):
        complete(driver, rank, dp=5, pp=20)
    assert not is_down(driver)
    return driver


@pytest.mark.parametrize(("bytes_per_s", "down"), [(USED, True), (IDLE, False)])
def test_a_port_that_falls_in_a_stall_counts_only_if_the_job_has_used_it(bytes_per_s, down):
    driver = Driver.training(inventory=Kernel(bytes_per_s))
    for count in (5, 9):
        for rank in (0, 1):
            complete(driver, rank, dp=count)
        driver.wait(3600)
    driver.block(0)
    driver.do("on_lines", [PORT_DOWN])
    assert is_down(driver) == driver.beat.unplugged == down
    assert driver.snapshots()[-1].ports == (PortUse("ens7f1np1", down, pytest.approx(0, abs=1)),)


def test_an_idle_port_counts_until_the_ranks_have_got_through_without_it():
    """It may be the one that they need."""
    driver = Driver.training(UNCHANGED, inventory=Kernel(IDLE))
    driver.do("on_lines", [PORT_DOWN])
    driver.wait(30)
    assert is_down(driver)


@pytest.mark.parametrize(
    ("bytes_per_s", "label", "down"), [(USED, "dp", True), (USED, "pp", False), (IDLE, "dp", False)]
)
@pytest.mark.parametrize("later_s", [5, 600])
def test_a_used_port_counts_again_if_a_group_that_has_not_gone_on_stalls(
    bytes_per_s, label, down, later_s
):
    driver = went_on_without_a_port(Kernel(bytes_per_s))
    driver.wait(later_s)
    driver.block(0, pending=(Op({"dp": "dp@0:4:2", "pp": "pp@0>2"}[label], 21, "all_reduce"),))
    driver.wait(3)
    assert is_down(driver) == down
    assert (driver.snapshots()[-1].port_down_s or 0) <= 3 + PAST_S  # it is timed from the stall


def test_losses_are_reported_unasked_as_they_begin_and_end():
    driver = Driver.training(inventory=(kernel := Kernel(USED)))
    for loss, seconds in [(0.005, 60), (0.1, 60), (0.015, 60), (0.0, 60)]:
        kernel.loss = loss
        driver.wait(seconds)
    assert [[each.host for each in shot.resending] for shot in driver.snapshots()] == [["h1"], []]


def test_a_stuck_connection_is_reported_with_its_age():
    driver = Driver.training(inventory=(kernel := Kernel(USED)))
    kernel.stuck_s = 7.0
    driver.wait(1)
    assert [(each.host, each.stuck_s) for each in driver.snapshots()[-1].resending] == [("h1", 7.0)]


@contextmanager
def connected(address):
    with socket.create_server((address, 0)) as server:
        sender = socket.create_connection(server.getsockname())
        with sender, server.accept()[0] as receiver:
            yield sender, receiver


def test_the_kernel_shows_a_connection_whose_packets_vanish():
    read = partial(CounterReader().read, {"127.0.7.1": "h1"}.get)
    with connected("127.0.7.1") as (sender, receiver):
        sender.send(b"a")
        assert receiver.recv(1) and read().peers == {}
        drop_all = ctypes.create_string_buffer(struct.pack("HBBI", RETURN, 0, 0, 0))
        program = struct.pack("HP", 1, ctypes.addressof(drop_all))
        receiver.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        sender.send(b"b")
        assert until(lambda: read().peers.get("h1", Count()).stuck_s > 1)
        assert 2 <= read().peers["h1"].resent < read().peers["h1"].packets


def test_a_peer_that_merely_does_not_read_is_not_stuck():
    def own():
        return next(each for each in connections() if each.peer == "127.0.7.2")

    with connected("127.0.7.2") as (sender, _):
        sender.setblocking(False)
        with suppress(BlockingIOError):
            while True:
                sender.send(bytes(1 << 16))
        sent = own().packets
        until(lambda: own().packets >= sent + 3)  # it probes the closed window, and backs off
        assert own().stuck_s == 0


def test_an_adapters_rdma_and_interface_counts_are_added_up_under_each_name(tmp_path):
    files = {
        "infiniband/mlx5_1/ports/1/counters/port_xmit_data": 100,
        "infiniband/mlx5_1/ports/1/counters/port_rcv_data": 150,
        "infiniband/mlx5_1/ports/1/counters/port_xmit_packets": 9,
        "infiniband/mlx5_1/ports/1/hw_counters/packet_seq_err": 2,
        "net/ens7/statistics/tx_bytes": 20,
        "net/ens7/statistics/rx_bytes": 3,
        "net/ens8/statistics/tx_bytes": "N/A (no PMA)",
    }
    for name, value in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{value}\n")
    for name, function in {"infiniband/mlx5_1": 1, "net/ens7": 1, "net/ens8": 2}.items():
        (device := tmp_path / f"0000:a3:00.{function}").mkdir(exist_ok=True)
        (tmp_path / name / "device").symlink_to(device)
    counters = CounterReader(tmp_path).read(lambda _: None)
    assert {counters.port(name) for name in ("mlx5_1", "ens7", "0000:a3:00.1")} == {
        Count(1023, 9, 2)
    }
    assert counters.port("ens8") is None


def test_agents_that_share_a_process_share_a_costly_reading(monkeypatch):
    """A job on one machine has tens of thousands of connections, and each agent would read all."""
    monkeypatch.setattr(reading, "CORE_SHARE", 1e-12)
    reader = CounterReader()
    assert len({reader.read(lambda _: None).at_s for _ in range(3)}) == 1
