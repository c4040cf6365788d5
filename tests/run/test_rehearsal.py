"""`firstfault run --rehearse` finds out in a few steps whether a script survives faults."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from firstfault.cli.run.command import run as command
from firstfault.cli.run.rehearsal import conclusion
from firstfault.rank.originals import Originals
from firstfault.rank.rehearsal import Event, Scratch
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


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY | os.O_APPEND])
def test_a_file_that_is_edited_in_place_is_put_back(tmp_path, flags):
    (log := tmp_path / "losses").write_text("real"), os.utime(log, (1, 1))
    (scratch := tmp_path / "logs/rehearsal").mkdir(parents=True)
    (originals := Originals(scratch)).begin()
    originals.on_event("open", (log, None, flags))
    log.write_text("")
    originals.put_back()
    assert log.read_text() == "real"


def test_shards_do_not_fill_the_disk_and_one_failure_stops_no_other_file(tmp_path, monkeypatch):
    monkeypatch.setattr("firstfault.rank.originals.MAX_EDITED_BYTES", 1000)
    (scratch := tmp_path / "logs/rehearsal").mkdir(parents=True)
    (originals := Originals(scratch)).begin()
    for name, size in [*((f"shard{n}", 300) for n in range(9)), ("a/log", 5), ("log", 5)]:
        (path := tmp_path / name).parent.mkdir(exist_ok=True)
        path.write_bytes(b"x" * size), os.utime(path, (1, 1))
        originals.on_event("open", (path, None, os.O_RDWR))
    assert len(list(scratch.rglob("shard*"))) == 2
    (tmp_path / "a").rename(tmp_path / "b"), (tmp_path / "a").touch(), path.write_text("")
    with pytest.raises(OSError, match="originals could not be put back"):
        originals.put_back()
    assert path.read_text() == "xxxxx"


def test_a_rehearsal_that_ends_late_destroys_no_file_of_another_run(tmp_path):
    (export := tmp_path / "model.pt").write_text("old"), os.utime(export, (1, 1))
    (scratch := tmp_path / "logs/rehearsal").mkdir(parents=True)
    (originals := Originals(scratch)).begin()
    originals.on_event("open", (export, "w", os.O_WRONLY))
    export.write_text("of a real run")
    displaced = originals.put_back()
    assert [each.read_text() for each in displaced.rglob("model.pt")] == ["of a real run"]


@pytest.fixture
def rehearsed(tmp_path, monkeypatch):
    """Runs lines as a rank that began long ago, and returns the files that are then left."""
    (scratch := tmp_path / "logs/rehearsal").mkdir(parents=True)
    (work := tmp_path / "work").mkdir(), monkeypatch.chdir(work)
    Originals(scratch).begin(), os.utime(scratch / "began", (9, 9))
    top = (
        "import os, pathlib, shutil, subprocess, sys; from firstfault.rank.originals import *\n"
        f"sys.addaudithook(Originals(pathlib.Path({str(scratch)!r})).on_event)\n"
    )

    def run_lines(lines, then=int):
        subprocess.run([sys.executable, "-Bc", top + lines], check=True)
        then(), Originals(scratch).put_back()
        return {str(f.relative_to(work)): f.read_text() for f in work.rglob("*") if f.is_file()}

    return run_lines


@pytest.mark.parametrize(
    "lines",
    [
        "open('model', 'w').write('1'); open('model', 'w').write('2')",
        "open('draft', 'w').write('1'); os.replace('draft', 'model')",
    ],
)
def test_a_file_that_another_run_wrote_after_the_rehearsal_began_is_not_lost(rehearsed, lines):
    Path("model").write_text("real"), rehearsed(lines)
    assert [each.read_text() for each in Path("../logs/displaced").rglob("model")] == ["real"]


@pytest.mark.parametrize(
    "lines",
    [
        "pathlib.Path('last').touch(); os.remove('last')",
        "os.remove('best'); os.link('last', 'best')",
        "open('last', 'w').write('1'); open('alias', 'w').write('2')",
        "os.rename('last', 'best'); open('last', 'w'); os.remove('alias'); os.link('last', 'alias')",
        pytest.param("import torch; torch.save(1, 'last')", marks=needs_torch),
    ],
)
def test_files_are_put_back_after_a_touch_a_hard_link_or_a_save_with_no_join(rehearsed, lines):
    for name in ("last", "best"):
        Path(name).write_text(name), os.utime(name, (1, 1))
    os.link("last", "alias")
    assert rehearsed(lines) == {"last": "last", "alias": "last", "best": "best"}


def test_the_rehearsals_own_files_are_not_brought_back(rehearsed):
    lines = """
open('new', 'w').write('1'); open('new', 'w').write('2')
os.mkdir('a'); open('a/f', 'w').write('1'); os.rename('a', 'b'); open('b/f', 'w').write('2')
os.system('echo 1 > native'); os.system('cat native'); os.remove('native')
os.system('echo raw > data'); open('data', 'w').write('clean')
"""
    assert rehearsed(lines) == {"new": "2", "b/f": "2", "data": "clean"}


BY_A_COMMAND = pytest.param(
    "os.system('cp -p raw data')",
    marks=pytest.mark.xfail(strict=True, reason="only its time says that it is new"),
)


@pytest.mark.parametrize("unpacks", ["shutil.copy2('raw', 'data')", BY_A_COMMAND])
def test_nor_is_one_that_it_has_unpacked_with_an_old_time(rehearsed, unpacks):
    Path("raw").write_text("raw"), os.utime("raw", (1, 1))
    assert rehearsed(f"{unpacks}; open('data', 'w').write('clean')")["data"] == "clean"


@pytest.mark.parametrize(
    "lines",
    [
        "os.system('echo rehearsed>out/model')",
        "subprocess.run(['cp', 'model', pathlib.Path('out')])",
        "subprocess.run(['dd', 'if=/dev/null', 'of=model', 'status=none'], cwd='out')",
        "subprocess.run('rm \"out/model\" # it\\'s ' + 'x' * 300, shell=True)",
    ],
)
def test_a_file_that_a_command_names_is_not_lost(rehearsed, lines):
    Path("out").mkdir(), Path("model").write_text("other")
    Path("out/model").write_text("real"), os.utime("out/model", (1, 1))
    rehearsed(lines)
    assert [each.read_text() for each in Path("../logs/displaced").rglob("model")] == ["real"]


def test_a_commands_inputs_take_no_room_from_edits(rehearsed):
    for name in ("input", "log"):
        Path(name).write_text("real"), os.utime(name, (1, 1))
    lines = "sys.modules[Originals.__module__].MAX_EDITED_BYTES = 8; os.system('cat input')"
    assert rehearsed(f"{lines}; open('log', 'a').write('1')")["log"] == "real"


def test_an_edit_of_a_file_that_a_command_has_only_read_stays(rehearsed):
    Path("config").write_text("old"), os.utime("config", (1, 1))
    left = rehearsed("os.system('cat config')", then=lambda: Path("config").write_text("edited"))
    assert left == {"config": "edited"}


OPENS = "open('model', 'w').write('1')"
RENAMES = "open('draft', 'w').write('1'); os.replace('draft', 'model')"
SAVES = "import torch; torch.save(1, 'model')"
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a child's write looks alike")


def displaced(name):
    return [each.read_bytes() for each in Path("../logs/displaced").rglob(f"*{name}")]


@pytest.mark.parametrize(
    "lines", [RENAMES, pytest.param(SAVES, marks=needs_torch), pytest.param(OPENS, marks=UNSEEN)]
)
def test_a_rehearsal_that_ends_late_leaves_a_newer_file_in_its_place(rehearsed, lines):
    Path("model").write_text("old"), os.utime("model", (1, 1))
    left = rehearsed(lines, then=lambda: Path("model").write_text("newer"))
    assert (left, displaced("model")) == ({"model": "newer"}, [b"old"])


@pytest.mark.parametrize("lines", [OPENS, RENAMES, pytest.param(SAVES, marks=needs_torch)])
def test_a_file_that_came_between_two_of_its_writes_is_not_lost(rehearsed, lines):
    Path("model").write_text("old"), os.utime("model", (1, 1))
    rehearsed(f"{lines}; os.system('echo newer > mo$(echo del)'); {lines}")
    assert b"newer\n" in displaced("model")


@pytest.mark.parametrize(
    "lines",
    [
        "subprocess.run(['echo', 'child'], stdout=open('model', 'w'))",
        "f = open('draft', 'w'); os.replace('draft', 'model'); f.write('late'); f.close()",
        f"{RENAMES}; open('model', 'a').write('more')",
        f"{RENAMES}; os.system('sed -i s/1/22/ model')",
        f"{RENAMES}; os.link('model', '../alias'); open('../alias', 'a').write('more')",
        f"{RENAMES}; os.remove('model'); os.system('echo native > mo$(echo del)')",
    ],
)
def test_its_own_later_write_is_not_taken_for_another_runs(rehearsed, lines):
    Path("model").write_text("old"), os.utime("model", (1, 1))
    assert rehearsed(lines) == {"model": "old"}


@pytest.mark.job
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python announces no such write")
def test_a_rehearsal_puts_back_what_another_program_has_replaced(run, tmp_path):
    (tmp_path / "export").write_text("real")
    path = script(tmp_path, 'import os; os.system("echo rehearsed > export")')
    run("--elastic", "--rehearse", "--local-hosts=2", path, cwd=tmp_path).wait()
    assert (tmp_path / "export").read_text() == "real"


@pytest.mark.parametrize(("stuck", "other"), [("a", "b"), ("b", "a")])
def test_a_file_is_put_back_with_no_room_to_spare_though_another_cannot_be(
    tmp_path, monkeypatch, stuck, other
):
    def copy(source, path, plain=shutil.copy2, **options):
        if "displaced" in path.parts:
            raise OSError("No space left on device")
        plain(source, path, **options)

    (scratch := tmp_path / "logs/rehearsal").mkdir(parents=True)
    (originals := Originals(scratch)).begin()
    for folder in "ab":
        (path := tmp_path / folder / "log").parent.mkdir()
        path.write_text("real"), os.utime(path, (1, 1))
        originals.on_event("open", (path, "w", os.O_WRONLY))
        path.write_text("rehearsed")
    shutil.rmtree(tmp_path / stuck), (tmp_path / stuck).touch()
    monkeypatch.setattr(shutil, "copy2", copy)
    with pytest.raises(OSError, match="could not be put back"):
        originals.put_back()
    assert (tmp_path / other / "log").read_text() == "real"
