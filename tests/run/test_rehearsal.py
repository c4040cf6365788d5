"""`firstfault run --rehearse` finds out in a few steps whether a script survives faults."""

from contextlib import ExitStack
from types import SimpleNamespace

import click
import pytest
from click.testing import CliRunner

from firstfault.cli.run import confinement, jail
from firstfault.cli.run.command import _confine
from firstfault.cli.run.command import run as command
from firstfault.cli.run.rehearsal import conclusion
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank.rehearsal import RESTART_AT, ROUND_STEPS, Event, Scratch
from tests.run.conftest import needs_torch, script

TRAIN = """
    import sys, torch, firstfault.torch

    job = firstfault.torch.join("checkpoints")
    model, weight = torch.nn.Linear(8, 1), 1.0
    optimizer, updates = torch.optim.SGD(model.parameters(), 0.01), 0
    job.track(model, optimizer)
    for epoch in job.phases([1, 2, 3]):
        weight = weight / 2 if "forgets" in sys.argv else 0.5**epoch
        for step in job.steps(1_000_000 * epoch):
            with step:
                x = torch.randn(4, 8, generator=torch.Generator().manual_seed(step.batch))
                (weight * model(x).square().mean()).backward()
                if "counts" in sys.argv:
                    step.reduce()
                    optimizer.param_groups[0]["lr"] = 0.01 / (1 + updates)
            updates += step.committed
        job.write("model.pt", lambda file: torch.save(model.state_dict(), file))
        if job.leads:
            torch.save(model.state_dict(), "last.pt")
    print("ended at step", job.step)
"""


def rehearse(run, folder, *arguments):
    """Among the files of a real job, which must stay as they are."""
    (folder := folder / "work").mkdir()
    (folder / "checkpoints").mkdir()
    for name in ("model.pt", "last.pt", "checkpoints/kept"):
        (folder / name).write_text("the real one")
    path = script(folder, TRAIN)

    def files():
        return {each: each.is_file() and each.read_bytes() for each in folder.rglob("*")}

    before = files()
    job = run("--elastic", "--rehearse", "--local-hosts=2", path, *arguments, cwd=folder)
    job.wait()
    assert files() == before and not list(job.folder.glob("*/rehearsal"))
    return job


@needs_torch
@pytest.mark.job
def test_a_sound_script_passes(run, tmp_path):
    job = rehearse(run, tmp_path)
    assert job.wait() == 0 and "the rehearsal has passed" in job.told()[-1]
    assert ["full restart" in plan for plan in job.told("Plan")] == [False, True] * 2
    assert job.output.count("ended at step 30") == 2 and not job.told("Verdict")


@needs_torch
@pytest.mark.job
def test_a_setting_that_a_new_process_loses_is_found(run, tmp_path):
    job = rehearse(run, tmp_path, "forgets")
    assert job.wait() == 1 and not job.told("Verdict")
    assert "other gradients for" in job.told("the job has failed")[0]
    assert "has failed after replica 1 was killed at step 12" in job.told()[-1]


@needs_torch
@pytest.mark.job
def test_so_is_a_counter_that_changes_only_the_update(run, tmp_path):
    job = rehearse(run, tmp_path, "counts")
    assert job.wait() == 1 and "the rehearsal has failed" in job.told()[-1]


def test_a_replica_that_had_to_be_corrected_fails_it(tmp_path):
    scratch = Scratch(tmp_path)
    for event in (Event.REJOINED, Event.RESUMED, Event.DIFFERED):
        scratch.note(event)
    status, line = conclusion(scratch, 0)
    assert status == 1 and "otherwise than its twins" in line


@pytest.mark.parametrize(
    ("events", "words"),
    [
        ({Event.REJOINED: ""}, "too short"),
        ({Event.RESUMED: ""}, "too short"),
        ({Event.REJOINED: "", Event.RESUMED: "", Event.UNVERIFIED: "of a loader"}, "of a loader"),
    ],
)
def test_a_job_that_has_ended_well_does_not_pass_unless_it_was_compared(tmp_path, events, words):
    scratch = Scratch(tmp_path)
    for event, text in events.items():
        scratch.note(event, text)
    status, line = conclusion(scratch, 0)
    assert status == 1 and "cannot tell" in line and words in line


@pytest.mark.parametrize("path", ["model.pt", "/shared/model.pt", "../" * 30 + "model.pt"])
def test_no_export_leaves_the_scratch_folder(tmp_path, path):
    assert Scratch(tmp_path).export(path).resolve().is_relative_to(tmp_path / "exports")


@pytest.mark.parametrize(
    ("flags", "words"),
    [
        (["--local-hosts=2"], "needs --elastic"),
        (["--elastic"], "two replicas"),
        (["--elastic", "--nnodes=2"], "plays every host"),
        (["--elastic", "--config=site.toml"], "plays every host"),
    ],
)
def test_a_job_that_cannot_be_rehearsed_is_refused(flags, words):
    result = CliRunner().invoke(command, ["--rehearse", *flags, __file__])
    assert result.exit_code == 2 and words in result.output


@pytest.mark.job
def test_a_program_that_a_rank_starts_changes_only_a_folder_that_is_writable(run, tmp_path):
    (tmp_path / "export").write_text("real"), (tmp_path / "out").mkdir()
    line = 'import os; os.system("echo rehearsed > export; cp export out/$RANK")'
    flags = "--elastic", "--rehearse", "--local-hosts=2", "--writable=out"
    run(*flags, script(tmp_path, line), cwd=tmp_path).wait()
    assert (tmp_path / "export").read_text() == "real" and list((tmp_path / "out").iterdir())


def test_a_machine_that_cannot_confine_the_script_is_refused(tmp_path, monkeypatch):
    def check_landlock():
        raise OSError(38, "Function not implemented")

    monkeypatch.setattr(confinement, "_mount", lambda *_: ([], [], "not permitted"))
    monkeypatch.setattr(jail, "check_landlock", check_landlock)
    with ExitStack() as stack, pytest.raises(click.UsageError, match="allow user namespaces"):
        _confine(tmp_path, tmp_path, SimpleNamespace(overlay=(), writable=()), stack)


@needs_torch
@pytest.mark.parametrize("standby", [0, 1])
@pytest.mark.parametrize("late", [0, 1])
def test_only_a_replica_that_hears_of_the_checkpoint_restarts_and_once(tmp_path, standby, late):
    from firstfault.torch.loop.rehearsal import Rehearsal

    job, restarts = Job(dp=8, standby=standby, hosts=()), []
    for replica in reversed(range(job.dp)):
        driver = SimpleNamespace(latest=View())
        runtime = SimpleNamespace(job=job, replica=replica, shard=0, driver=driver)
        runtime.restart = lambda why, replica=replica: restarts.append(replica)
        rehearsal = Rehearsal(Scratch(tmp_path), runtime, None, None)
        rehearsal._await_checkpoint = lambda step: None
        for step in range(RESTART_AT + late, ROUND_STEPS):
            rehearsal._bring_on_faults(step, step)
    assert restarts == [standby]
