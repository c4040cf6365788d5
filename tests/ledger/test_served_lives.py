"""A coordinator is healthy only once its disk would not look old to `recover`."""

import time

import pytest

from firstfault.coordinator import served_lives
from firstfault.sim.bench.cluster import LocalCluster
from tests.ledger.test_real_disks import Site, _is_healthy
from tests.operator.staged import until

pytestmark = pytest.mark.processes


def test_no_coordinator_is_healthy_before_its_disk_records_this_life(tmp_path):
    with LocalCluster(tmp_path, 3, 1, []) as cluster:
        cluster.start()
        site = Site(cluster)
        for name in site.clients:
            site.await_quorum(name, lambda _, name=name: _is_healthy(site.clients[name]))
        cluster.kill("c0")
        (path := site.data("c0") / served_lives.FILE).rename(tmp_path / "aside")
        path.mkdir()  # so that it cannot be written
        cluster.start("c0")
        site.await_quorum("c0")
        deadline_s = time.monotonic() + 8
        while time.monotonic() < deadline_s:
            assert not _is_healthy(site.clients["c0"])
            time.sleep(0.2)
        path.rmdir()
        until(lambda: _is_healthy(site.clients["c0"]))
        assert path.stat().st_size
