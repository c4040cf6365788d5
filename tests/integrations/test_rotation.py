"""A framework's checkpoint stays while any state that the job can go back to names it."""

import shutil
from pathlib import Path

import pytest

pytest.importorskip("torch")

from firstfault.integrations.rotation import Rotation
from firstfault.integrations.shelf import Shelf


def write(folder, save):
    (draft := folder / "draft").mkdir(parents=True)
    save(draft)
    for each in draft.iterdir():
        each.replace(folder / each.name)
    shutil.rmtree(draft)


def delete(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def rotation_of(checkpoints, interval, remove, lineage="first"):
    return Rotation(checkpoints, interval, remove, Shelf(checkpoints / "shelf", write), lineage)


def rotate(rotation, steps):
    """Each step's is the best so far."""
    for step in steps:
        rotation.note(str(step), step)
        rotation.remove(Path(str(step - 1)), step)


def test_each_of_the_jobs_checkpoints_keeps_its_best_until_it_is_pruned(tmp_path):
    for step in 10, 13, 20, 30, 40:  # one is out of turn, and that of step 50 has no folder yet
        (tmp_path / f"lineage-0/step-{step}").mkdir(parents=True)
    gone = []
    rotate(
        rotation := rotation_of(tmp_path, 10, lambda path: gone.append(int(path.name))), range(55)
    )
    assert set(range(55)) - set(gone) == {9, 10, 12, 13, 19, 20, 29, 30, 39, 40, 49, 50, 53, 54}

    (joiner := rotation_of(tmp_path, 10, lambda path: gone.append(int(path.name)))).load_state_dict(
        rotation.state_dict()
    )
    shutil.rmtree(tmp_path / "lineage-0/step-10")
    rotate(joiner, [55])
    assert {9, 10} < set(gone) and 13 not in gone
    joiner.end()
    assert set(range(56)) - set(gone) == {55}


def test_a_name_that_is_used_again_is_not_removed(tmp_path):
    gone = []
    rotation = rotation_of(tmp_path, 10, gone.append)
    rotation.note("best", 1)
    rotation.remove(Path("best"), 2)
    rotation.note("best", 3)
    rotation.end()
    assert not gone


def test_a_copy_of_a_run_removes_nothing_that_the_original_has_put_off(tmp_path):
    gone = []
    (first := rotation_of(tmp_path / "run", 10, gone.append)).note("run/best", 1)
    first.remove(Path("run/best"), 2)
    (copy := rotation_of(tmp_path / "copy", 10, gone.append)).load_state_dict(first.state_dict())
    copy.end()
    assert not gone


def train(tmp_path, name_of, steps=25):
    """Each step's is the best so far. Returns the rotation, and its state at each checkpoint."""
    rotation, states, saved = rotation_of(tmp_path, 10, delete), {}, tmp_path / "saved"
    for step in range(1, steps + 1):
        rotation.make_way(best := saved / name_of(step), step)
        rotation.note(best, step)
        write(saved, lambda draft, step=step: (draft / name_of(step)).write_text(str(step)))
        if step > 1 and name_of(step - 1) != name_of(step):
            rotation.remove(saved / name_of(step - 1), step)
        if step % 10 == 0:
            (tmp_path / f"lineage-0/step-{step}").mkdir(parents=True)
            states[step] = rotation.state_dict()
    return rotation, states


def contents(folder):
    return {each.name: each.read_text() for each in folder.iterdir()}


@pytest.mark.parametrize("back_to", [10, 20])
def test_a_rollback_after_the_end_finds_its_checkpoints_best(tmp_path, back_to):
    rotation, states = train(tmp_path, str)
    rotation.end()
    assert contents(tmp_path / "saved") == {"25": "25"}
    (later := rotation_of(tmp_path, 10, delete, "second")).load_state_dict(states[back_to])
    later.end()
    assert contents(tmp_path / "saved") == {"25": "25", str(back_to): str(back_to)}


@pytest.mark.parametrize("is_beaten", [False, True])
@pytest.mark.parametrize("name_of", [lambda _: "best", lambda step: f"best-{step % 2}"])
def test_a_name_that_was_saved_again_ends_with_the_weights_that_the_state_names(
    tmp_path, name_of, is_beaten
):
    _, states = train(tmp_path, name_of)
    assert len(contents(tmp_path / "shelf")) < 7
    (later := rotation_of(tmp_path, 10, delete, "second")).load_state_dict(states[10])
    best = tmp_path / "saved" / name_of(10)
    if is_beaten:
        later.make_way(best, 12)
        later.note(best, 12)
        write(best.parent, lambda draft: (draft / best.name).write_text("better"))
    later.end()
    assert best.read_text() == ("better" if is_beaten else "10")
    assert "10" in contents(tmp_path / "shelf").values()


def test_the_shelf_is_cleared_of_what_no_checkpoint_names(tmp_path):
    rotation, _ = train(tmp_path, str)
    final = rotation.state_dict()
    rotation.end()
    shutil.rmtree(tmp_path / "lineage-0")
    (rerun := rotation_of(tmp_path, 10, delete, "second")).load_state_dict(final)
    rerun.end()
    assert contents(tmp_path / "shelf") == {}
