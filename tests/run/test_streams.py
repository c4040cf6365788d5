"""Verdicts on ranks whose CPUs run ahead of their devices. tests/gpu has them on real NCCL."""

from pathlib import Path

import pytest

from tests.run.conftest import PRELUDE, needs_torch, run, script, until  # noqa: F401

pytestmark = [pytest.mark.job, needs_torch]

STALL, HANG = "device.stream.put(lambda: time.sleep(600))", "time.sleep(600)"


@pytest.mark.parametrize(
    ("operation", "fault"), [("all_reduce", STALL), ("pass_round", STALL), ("pass_round", HANG)]
)
def test_the_one_host_that_holds_the_rest_up_is_named(run, tmp_path, operation, fault):  # noqa: F811
    text = f"""
import sys
sys.path.append({str(Path(__file__).parent)!r})
import stand_in_stream as device
for number in range(10):
    if (RANK, number) == (2, 4):
        {fault}
    for _ in range(20):
        device.{operation}()
    device.synchronize()
"""
    job = run("--local-hosts=4", "--collective-timeout=4", script(tmp_path, PRELUDE + text))
    assert "Verdict: attributed node2:" in until(lambda: job.told("Verdict"))[0]
