"""A file from lost steps goes only if its saver holds as many others that are no worse."""

import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

pytest.importorskip("lightning")

from firstfault.integrations.lightning.lost_files import LostFiles
from firstfault.integrations.together import Together


class Life(Together):
    """One lineage, whose saver's state begins empty."""

    def __init__(self, folder, lineage, first_job="job", monitor="loss", mode="min", top_k=2):
        self.folder, self.lineage, self._scratch = folder / "firstfault", lineage, None
        (out := folder / "out").mkdir(exist_ok=True)
        self.saver = SimpleNamespace(
            state_key="saver", dirpath=out, monitor=monitor, mode=mode, save_top_k=top_k,
            best_k_models={}, best_model_path="", _last_global_step_saved=0,
        )  # fmt: skip
        self.files, self.first_job, self.named = LostFiles([self.saver], self), first_job, set()

    def remove(self, path):
        path.unlink()

    def save(self, **merits):
        """Each is a score, or with no monitor a step. None is the script's own save."""
        for name, merit in merits.items():
            self.named.add(path := str(self.saver.dirpath / name))
            if merit is not None:
                self.saver.best_k_models[path], self.saver.best_model_path = merit, path
            self.files.note(path, merit or 0, self.first_job)
            self.saver._last_global_step_saved = merit or 0
            Path(path).touch()
        return self

    def end(self):
        self.files.remove(self.named, self.first_job)
        return set(os.listdir(self.saver.dirpath))


@pytest.mark.parametrize(("mode", "sign"), [("min", 1), ("max", -1)])
def test_a_lost_file_stays_if_it_would_be_among_the_best(tmp_path, mode, sign):
    Life(tmp_path, 0, mode=mode).save(best=sign * 1, second=sign * 3, worse=sign * 5, own=None)
    again = Life(tmp_path, 1, mode=mode).save(a=sign * 2, b=sign * 4)
    assert again.end() == {"a", "b", "best", "second", "own"}


def test_with_no_monitor_it_stays_until_a_later_one_is_saved(tmp_path):
    Life(tmp_path, 0, monitor=None, top_k=1).save(early=10, late=30)
    assert Life(tmp_path, 1, monitor=None, top_k=1).save(a=20).end() == {"a", "late"}


@pytest.mark.parametrize(
    "why", ["all are kept", "too few", "one is gone", "a fresh start", "a link", "saved twice"]
)
def test_a_worse_one_stays_if_it_may_be_needed(tmp_path, why):
    Life(tmp_path, 0).save(lost=9)
    if why == "saved twice":
        Life(tmp_path, 1).save(lost=0.5)
    top_k = {"all are kept": -1, "too few": 3}.get(why, 2)
    again = Life(tmp_path, 2, "next" if why == "a fresh start" else "job", top_k=top_k)
    again.save(a=1, b=2)
    if why == "one is gone":
        (tmp_path / "out/b").unlink()
    if why == "a link":
        (tmp_path / "out/last").symlink_to("lost")
    assert "lost" in again.end()


@pytest.mark.parametrize("saves_in", ["copy", "run"])
def test_a_copy_of_a_run_removes_nothing_of_the_original(tmp_path, saves_in):
    (run := tmp_path / "run").mkdir()
    Life(run, 0, top_k=1).save(best=3)
    copy = Life(shutil.copytree(run, tmp_path / "copy"), 1, top_k=1)
    copy.saver.dirpath = tmp_path / saves_in / "out"
    copy.save(a=2).end()
    assert (run / "out/best").exists()


def test_a_rerun_that_saves_elsewhere_leaves_the_first_folder_alone(tmp_path):
    Life(tmp_path, 0, top_k=1).save(best=3)
    again = Life(tmp_path, 1, top_k=1)
    (tmp_path / "other").mkdir()
    again.saver.dirpath = tmp_path / "other"
    again.save(a=2).end()
    assert (tmp_path / "out/best").exists()
