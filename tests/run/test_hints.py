"""`firstfault.watch` where it must do nothing. What it publishes is in test_positions.py."""

import os
import subprocess
import sys

import pytest

from firstfault import watch
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank import run_folder

HINTS = """
import sys, firstfault.watch as watch
with watch.long_section(60):
    watch.step(3)
    watch.checkpointed()
print(*sys.modules)
"""


def modules_after_hints(**variables):
    command = [sys.executable, "-c", HINTS]
    return set(subprocess.check_output(command, env=os.environ | variables, text=True).split())


def test_outside_firstfault_they_import_nothing_more():
    modules = modules_after_hints()
    assert not modules & {"torch", "msgspec"}
    assert {name for name in modules if name.startswith("firstfault.")} == {"firstfault.watch"}


def test_they_leave_an_elastic_ranks_board_alone(tmp_path):
    run_folder.announce(tmp_path, Job(hosts=("h0",), elastic=True))
    run_folder.announce(tmp_path, View())
    place = run_folder.Assignment(
        host="h0", rank=0, local_rank=0, generation=0, run_dir=str(tmp_path), log_path=os.devnull
    )

    modules_after_hints(**place.environment())

    assert sorted(path.name for path in tmp_path.iterdir()) == ["job", "view"]


@pytest.mark.parametrize("seconds", [-1, float("nan")])
def test_a_length_that_is_none_is_refused(seconds):
    with pytest.raises(ValueError, match="number of seconds"), watch.long_section(seconds):
        pass


@pytest.mark.parametrize(
    ("number", "error"), [(-1, ValueError), (2**64, ValueError), (1.5, TypeError)]
)
def test_a_step_that_cannot_be_published_is_refused(number, error):
    with pytest.raises(error):
        watch.step(number)
