"""Several runs of real PyTorch on one checkpoint folder."""

import json
import os
import re
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.run.conftest import needs_torch, run, until  # noqa: F401

pytestmark = [pytest.mark.job, needs_torch]

SAVER = Path(__file__).parents[1] / "site/saver.py"
KEPT = Path(__file__).parents[1] / "fixtures/checkpoints"


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "checkpoints"


@pytest.fixture
def saver(run, folder):  # noqa: F811
    def start(*options, flags=("--local-hosts=2",)):
        return run("--elastic", *flags, SAVER, "--checkpoints", folder, *options)

    return start


def saved(folder, lineage):
    """A look that a save and a prune overtake may see neither step, so two must agree."""

    def look():
        shards = folder.glob(f"lineage-{lineage}/step-*/shard-0")
        return sorted(int(shard.parent.name.removeprefix("step-")) for shard in shards)

    while (steps := look()) != look():
        pass
    return steps


def files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_rerun_prunes_its_own_checkpoints_and_none_of_the_first_runs(saver, folder):
    assert saver("--steps=9", "--keep=0").wait() == 0
    assert saver("--steps=40", "--pause=0").wait() == 0
    assert (saved(folder, 0), saved(folder, 1)) == ([3, 6, 9], [39, 40])
    assert not (folder / "lineage-1/parent").exists()


def test_a_suspended_job_that_wakes_after_a_rerun_fails_and_harms_nothing(saver, folder):
    first = saver()
    until(lambda: saved(folder, 0))
    os.kill(first.pids(0)[0], signal.SIGKILL)  # so that its writer is not the one that claimed
    until(lambda: len(first.pids(0)) > 1)
    replaced_at = saved(folder, 0)[-1]
    until(lambda: saved(folder, 0)[-1] > replaced_at + 20)
    suspended = [launcher := psutil.Process(first.process.pid), *launcher.children(recursive=True)]
    for process in suspended:
        with suppress(psutil.NoSuchProcess):
            process.suspend()

    second, from_step = saver(), saved(folder, 0)[-1]
    until(lambda: max(saved(folder, 1), default=0) > from_step + 18)
    for process in suspended:
        with suppress(psutil.NoSuchProcess):
            process.resume()
    assert first.wait() == 1 and "a later run has taken over" in first.output

    best = saved(folder, 1)[-1]
    until(lambda: saved(folder, 1)[-1] > best)
    assert second.process.poll() is None and not second.told("Verdict")


def test_a_rerun_whose_last_stage_does_not_fit_fails_alone(saver, folder):
    two_stages = "--local-hosts=2", "--pp=2"
    first = saver(flags=two_stages)
    until(lambda: len(saved(folder, 0)) > 1)
    second = saver("--width=2", flags=two_stages)
    assert second.wait() == 1 and "does not fit" in second.output

    best = saved(folder, 0)[-1]
    until(lambda: saved(folder, 0)[-1] > best + 6)
    assert first.process.poll() is None and not first.told("Verdict")
    assert not (folder / "lineage-1/claim").exists()


@pytest.mark.parametrize("release", ["c923868", "714818e", "0.2.0", "b67a5793", "0.3.0", "0.4.0"])
def test_a_folder_of_an_earlier_release_is_resumed_from_and_left_whole(run, folder, release):  # noqa: F811
    from tests.fixtures.checkpoints import train

    shutil.copytree(KEPT / release, folder)
    before = files(folder)
    job = run("--elastic", "--local-hosts=2", "--pp=2", train.__file__, folder, 50)
    assert job.wait() == 0
    assert before.items() <= files(folder).items()
    check_went_on_from_step_12(job, train, batches=24)


@pytest.mark.parametrize("name", ["0.4.0-slices", "0.4.0-export"])
def test_kept_slices_and_a_kept_export_are_gone_on_from_and_left_whole(run, tmp_path, name):  # noqa: F811
    from tests.fixtures.checkpoints import sliced

    before = files(folder := shutil.copytree(KEPT / name, tmp_path / name))
    if name.endswith("slices"):
        assert len(list(folder.glob("lineage-0/step-12/slices-*/*"))) == 3 * 2
    arguments = (folder, 50) if name.endswith("slices") else (tmp_path / "new", 50, "from", folder)
    job = run("--elastic", "--local-hosts=2", "--pp=2", sliced.__file__, *arguments)
    assert job.wait() == 0
    assert before.items() <= files(folder).items()
    check_went_on_from_step_12(job, sliced, batches=36)


def check_went_on_from_step_12(job, train, batches):
    """To step 50, as plain PyTorch does."""
    import torch

    ends = sorted(map(json.loads, re.findall(r"ended: (\[.*?\]\])", job.output)))
    assert [end[:3] for end in ends] == [[0, 12, batches + 38], [1, 12, batches + 38]]
    for stage, _, _, weights in ends:
        model, optimizer, schedule = train.build(stage)
        for _ in range(50):
            optimizer.zero_grad()
            train.backward(model)
            optimizer.step()
            schedule.step()
        expected = torch.cat([parameter.flatten() for parameter in model.parameters()])
        assert weights == pytest.approx(expected.tolist(), abs=1e-5)


def test_a_released_bare_loader_and_epochs_go_on_in_a_stream_and_phases(run, folder):  # noqa: F811
    pytest.importorskip("torchdata")
    shutil.copytree(KEPT / "2e3414c-epochs", folder)
    job = run("--elastic", "--local-hosts=2", KEPT / "epochs.py", folder, "stream")
    assert job.wait() == 0 and "step-7" in job.output
    ends = list(map(json.loads, re.findall(r"ended: (\[.*?\]\])", job.output)))
    assert ends == [[[1, 2], [1.0] * 30]] * 2
