"""A framework's checkpoint stays while any state that the job can go back to names it."""

import shutil
from pathlib import Path

import pytest

pytest.importorskip("torch")

from firstfault.integrations.rotation import Rotation
from tests.open_bugs import open_bug


def rotate(rotation, steps):
    """Each step's is the best so far."""
    for step in steps:
        rotation.note(str(step), step)
        rotation.remove(Path(str(step - 1)), step)


def test_each_of_the_jobs_checkpoints_keeps_its_best_until_it_is_pruned(tmp_path):
    for step in 10, 13, 20, 30, 40:  # one is out of turn, and that of step 50 has no folder yet
        (tmp_path / f"lineage-0/step-{step}").mkdir(parents=True)
    gone = []
    rotate(rotation := Rotation(tmp_path, 10, lambda path: gone.append(int(path.name))), range(55))
    assert set(range(55)) - set(gone) == {9, 10, 12, 13, 19, 20, 29, 30, 39, 40, 49, 50, 53, 54}

    (joiner := Rotation(tmp_path, 10, lambda path: gone.append(int(path.name)))).load_state_dict(
        rotation.state_dict()
    )
    shutil.rmtree(tmp_path / "lineage-0/step-10")
    rotate(joiner, [55])
    assert {9, 10} < set(gone) and 13 not in gone
    joiner.end()
    assert set(range(56)) - set(gone) == {55}


def test_a_name_that_is_used_again_is_not_removed(tmp_path):
    gone = []
    rotation = Rotation(tmp_path, 10, gone.append)
    rotation.note("best", 1)
    rotation.remove(Path("best"), 2)
    rotation.note("best", 3)
    rotation.end()
    assert not gone


def test_a_copy_of_a_run_removes_nothing_that_the_original_has_put_off(tmp_path):
    gone = []
    (first := Rotation(tmp_path / "run", 10, gone.append)).note("run/best", 1)
    first.remove(Path("run/best"), 2)
    (copy := Rotation(tmp_path / "copy", 10, gone.append)).load_state_dict(first.state_dict())
    copy.end()
    assert not gone


@open_bug("all that was put off goes as training ends")
def test_a_rollback_after_the_end_finds_its_checkpoints_best(tmp_path):
    for step in 10, 20:
        (tmp_path / f"lineage-0/step-{step}").mkdir(parents=True)
    gone = []
    rotate(rotation := Rotation(tmp_path, 10, lambda path: gone.append(int(path.name))), range(21))
    rotation.end()
    assert 10 not in gone
