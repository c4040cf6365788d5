import subprocess
import sys

import pytest

from firstfault.sim.bench.traffic import BURST_S, STORM_S, Traffic


def test_a_storm_is_as_large_and_as_uneven_as_stated():
    traffic = Traffic(1, 3072, 2, 0, 0, ())
    assert traffic.job.ranks == 24_576
    assert [traffic.offered(at_s) for at_s in (BURST_S, STORM_S, 99)] == pytest.approx(
        [1.44e6, 2.4e6, 4.8e6]
    )
    shares = sorted(traffic.shares.values())
    assert (sum(shares), sum(shares[-8:])) == pytest.approx((1, 0.5))


@pytest.mark.processes
def test_nothing_is_lost_in_a_storm_in_which_a_coordinator_is_killed(tmp_path):
    options = [
        "--hosts",
        "32",
        "--coordinators",
        "3",
        "--gateways",
        "2",
        "--storms",
        "1",
        "--lose",
        "kill",
        "--seed",
        "1",
    ]
    command = [sys.executable, "-m", "firstfault", "bench", "ingest", *options]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "every coordinator holds all 25," in done.stdout
    assert list(tmp_path.iterdir()) == []
