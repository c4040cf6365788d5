"""The group across replicas on real NCCL, with no job around it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.run import conftest

torch = pytest.importorskip("torch")
pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU"),
]

TWIN = Path(__file__).with_name("twin.py")
WATCHDOG_SLEEP_S = 60  # after an error, unless it is told otherwise


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize("when", ["forming", "reducing"])
def test_two_twins_give_up_a_third_and_sum_without_it(tmp_path, fault, when):
    commands = ([sys.executable, TWIN, tmp_path, str(rank), fault, when] for rank in range(3))
    twins = [subprocess.Popen(each, stdout=subprocess.PIPE, text=True) for each in commands]
    try:
        for twin in twins[:2]:
            print(said := twin.communicate(timeout=conftest.PATIENCE_S)[0])
            facts = json.loads(said.partition("ended:")[2])
            assert (twin.returncode, facts["sum"], facts["broadcast"]) == (0, [11], [10])
            assert facts["widened"] == [11]
            assert when == "forming" or (
                facts["refused"] and facts["launched_s"] < WATCHDOG_SLEEP_S / 2
            )
    finally:
        for twin in twins:
            twin.kill()
            twin.wait()
