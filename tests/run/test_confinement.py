"""No way of writing lets a rehearsed script change a real file."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from firstfault.cli.run import confinement
from firstfault.cli.run.confinement import UnconfinedError, confined

WRITES = [
    "open('model', 'w').write('new')",
    "open('model', 'a').write('new')",
    "os.truncate('model', 1)",
    "f = open('model', 'r+b'); m = mmap.mmap(f.fileno(), 0); m[0] = 0; m.flush()",
    "open('draft', 'w').write('new'); os.replace('draft', 'model')",
    "os.remove('model'); os.link('data/raw', 'model'); open('model', 'a').write('new')",
    "os.remove('link'); os.symlink('nowhere', 'link')",
    "shutil.move('data', 'old'); shutil.rmtree('old')",
    "shell('echo new > mo$(echo del)')",
    "shell('cp -p data/raw unpacked'); open('unpacked', 'w').write('clean')",
]
TOP = """
import mmap, os, shutil, subprocess, tempfile
def shell(line):
    subprocess.run(line, shell=True, check=True)
"""


@pytest.fixture
def work(tmp_path, monkeypatch):
    for name in ("a,b: c/data", "tmp", "outside", "out"):
        (tmp_path / name).mkdir(parents=True)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "tmp"))
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    monkeypatch.chdir(tmp_path / "a,b: c")
    for name in ("model", "data/raw", "../outside/file"):
        Path(name).write_text("real")
    Path("link").symlink_to("../outside/file")
    return tmp_path


@pytest.fixture(params=["as it is", "without privilege", "by Landlock"])
def confine(request, work, monkeypatch):
    """Gives a function that runs lines, and says whether they succeeded."""
    if request.param == "by Landlock":
        monkeypatch.setattr(confinement, "_mount", lambda *_: ([], [], "left out"))
    elif request.param == "without privilege" and os.geteuid() == 0:
        plain = "setpriv", "--bounding-set=-sys_admin", *confinement._JAIL
        monkeypatch.setattr(confinement, "_JAIL", plain)

    def succeeds(lines):
        command = [*jail.prefix, sys.executable, "-Sc", TOP + lines]
        return subprocess.run(command, env=os.environ | jail.environment).returncode == 0

    try:
        with confined([Path.cwd()], [work / "out"]) as jail:
            succeeds.has_overlays = bool(jail.overlays)
            yield succeeds
    except UnconfinedError as error:
        pytest.skip(str(error))
    assert not list((work / "tmp").iterdir())


def files():
    found = [*Path().rglob("*"), *Path("../outside").iterdir()]
    return {each: each.is_file() and each.read_bytes() for each in found}


@pytest.mark.parametrize("lines", WRITES)
def test_a_write_is_thrown_away_or_fails(confine, lines):
    before = files()
    assert confine(lines) == confine.has_overlays
    assert files() == before


@pytest.mark.parametrize("path", ["../outside/file", "../outside/new", "link"])
def test_a_write_elsewhere_fails(confine, path):
    before = files()
    assert confine(f"os.stat(os.path.dirname({path!r}) or '.')")
    assert not confine(f"open({path!r}, 'w')") and files() == before


def test_temporary_files_devices_and_writable_folders_work(confine, work):
    assert confine("tempfile.mkdtemp(); shell('echo 1 > /dev/null; echo kept > ../out/file')")
    assert (work / "out/file").read_text() == "kept\n"


def test_ranks_share_their_writes_and_a_real_runs_newer_file_stays(confine):
    if not confine.has_overlays:
        pytest.skip("nothing can be written")
    assert confine("open('model', 'w').write('first')")
    Path("model").write_text("of a real run")
    assert confine("assert open('model').read() == 'first'; open('model', 'w').write('second')")
    assert Path("model").read_text() == "of a real run"


def test_a_file_system_within_an_overlay_is_read_and_not_written(work):
    lines = """
import subprocess, pathlib
from firstfault.cli.run.confinement import confined
with confined([pathlib.Path.cwd()], []) as jail:
    line = "cat data/file; echo new > data/file; echo new > model && cat model"
    subprocess.run([*jail.prefix, "sh", "-c", line])
"""
    outer = 'mount -t tmpfs none data && echo real > data/file && "$@"; cat data/file model'
    command = ["unshare", "--mount", "sh", "-c", outer, "sh", sys.executable, "-c", lines]
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs root")
    assert subprocess.check_output(command, text=True).split() == ["real", "new", "real", "real"]
