"""What a script prints reaches the console whole and in order."""

import os
import pty
import resource
import subprocess
import time
from contextlib import suppress
from functools import partial

import psutil
import pytest

from firstfault.agent.shell import waiter
from tests.run.conftest import PATIENCE_S, script, until


@pytest.mark.job
def test_a_pipe_gets_every_byte_of_a_last_burst_however_slowly_it_reads(run, tmp_path):
    odd = b"\n\na\tb\xc2\xa0\xff\x00\x1b[1m\r" + b"x" * 200_000 + b"\n"
    written = odd + b"".join(b"result %d\n" % n for n in range(400_000)) + b"no end"
    (tmp_path / "data").write_bytes(written)
    job = run("--no-python", "cat", tmp_path / "data", stdout=subprocess.PIPE)
    until(lambda: list(job.folder.glob("*/coordinator.log")))
    with suppress(subprocess.TimeoutExpired):
        job.process.wait(15)  # with nobody reading
    assert job.process.communicate(timeout=PATIENCE_S)[0] == written
    assert job.wait() == 0


@pytest.mark.job
def test_opening_dev_stderr_wipes_nothing(run):
    job = run("--no-python", "sh", "-c", "seq 20000; echo done >/dev/stderr")
    assert job.wait() == 0
    written = "".join(f"{n}\n" for n in range(1, 20_001)) + "done\n"
    assert written in job.output
    assert next(job.folder.rglob("rank-0-g0.log")).read_text() == written


@pytest.mark.job
def test_ranks_lines_are_not_mixed_and_the_librarys_own_are_left_out(run, tmp_path):
    text = """
        import os, firstfault.watch
        for n in range(20_000):
            print("rank", os.environ["RANK"], "line", n, end="")
            firstfault.watch.step(n)
            print()
        """
    job = run("--nproc-per-node=2", script(tmp_path, text))
    assert job.wait() == 0
    lines = job.output.splitlines()
    for rank in range(2):
        own = [line for line in lines if line.startswith(f"rank {rank}")]
        assert own[1:] == [f"rank {rank} line {n}" for n in range(1, 20_000)]
    assert "firstfault: epoch" not in job.output and "" not in lines


@pytest.mark.job
def test_a_terminal_gets_no_control_sequence(run, tmp_path):
    terminal, ranks_end = pty.openpty()
    job = run(script(tmp_path, r"print('a\x1b]0;title\x07 \x1b[31mb\tc\u202e')"), stdout=ranks_end)
    assert job.wait() == 0
    assert os.read(terminal, 4096) == b"a\\x1b]0;title\\x07 b\tc\\u202e\r\n"
    os.close(terminal)
    os.close(ranks_end)


@pytest.mark.job
def test_output_that_cannot_be_written_is_a_failure(run):
    with open("/dev/full", "wb") as full:
        job = run("--no-python", "echo", "results", stdout=full)
    assert job.wait() == 1 and job.told("cannot write the ranks' output")


@pytest.mark.job
def test_a_child_that_outlives_the_job_still_has_its_log(run, tmp_path):
    late = f"(until [ -e {tmp_path}/over ]; do sleep 0.05; done; seq 100000) &"
    job = run("--no-python", "sh", "-c", late)
    assert job.wait() == 0
    (tmp_path / "over").touch()
    until(lambda: next(job.folder.rglob("rank-0-g0.log")).read_text().endswith("\n100000\n"))


@pytest.mark.job
@pytest.mark.parametrize("harm", ["rm", "truncate -s 0", "fill"])
def test_the_console_does_not_depend_on_the_log(run, tmp_path, harm):
    text = f"echo first; until [ -e {tmp_path}/go ]; do sleep 0.05; done; seq 2000"
    job = run("--no-python", "sh", "-c", f"seq -f 'early %g' 50; {text}", stdout=subprocess.PIPE)
    until(lambda: any("first" in log.read_text() for log in job.folder.rglob("rank-0-g0.log")))
    (log,) = job.folder.rglob("rank-0-g0.log")
    if harm == "fill":  # as if its disk were full
        children = psutil.Process(job.process.pid).children()
        (parent,) = (each for each in children if waiter.__file__ in each.cmdline())
        os.truncate(log, 1 << 20)
        parent.rlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    else:
        subprocess.run([*harm.split(), log], check=True)
    time.sleep(0.2)
    (tmp_path / "go").touch()
    shown = job.process.communicate(timeout=PATIENCE_S)[0].decode()
    assert shown.partition("first\n")[2] == "".join(f"{n}\n" for n in range(1, 2001))
    assert job.wait() == 0


@pytest.mark.job
def test_a_rank_waits_for_a_reader_that_is_far_behind_and_not_for_one_that_has_gone(run, tmp_path):
    size = 2 * waiter.MAX_UNSHOWN_BYTES
    text = f"yes {'x' * 999} | head -c {size}; touch {tmp_path}/done"
    job = run("--no-python", "sh", "-c", text, stdout=subprocess.PIPE)
    until(lambda: sum(log.stat().st_size for log in job.folder.rglob("rank-0-*.log")) > size / 2.1)
    time.sleep(2)
    assert not (tmp_path / "done").exists()
    job.process.stdout.close()
    assert job.wait() == 0 and (tmp_path / "done").exists()


@pytest.mark.job
def test_a_limit_on_file_size_ends_no_job_and_the_cut_is_told(run):
    limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (20 << 20, 20 << 20))
    text = f"yes {'x' * 999} | head -c {24 << 20}"
    job = run("--no-python", "sh", "-c", text, stdout=subprocess.DEVNULL, preexec_fn=limit)
    assert job.wait() == 1
    assert job.told("the job has finished") and job.told("rank 0's output was cut")
    assert not job.told("an agent failed")


def test_a_full_disk_holds_output_back_and_counts_what_it_cannot_hold(tmp_path, monkeypatch):
    monkeypatch.setattr(waiter, "MAX_HELD_BYTES", 4)
    reading, writing = os.pipe2(os.O_NONBLOCK)
    with open("/dev/full", "wb") as full, open(tmp_path / "log", "wb") as log:
        copier = waiter.Copier(reading, full.fileno())
        for data in (b"kept\n", b"lost\n"):
            os.write(writing, data)
            copier.copy()
        copier.log = log.fileno()
        os.write(writing, b"later\n")
        copier.copy()
    os.close(reading)
    os.close(writing)
    expected = "kept\n\nfirstfault: the log's disk refused 5 bytes\nlater\n"
    assert (tmp_path / "log").read_text() == expected
