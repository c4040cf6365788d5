"""What a script prints reaches the console whole and in order."""

import json
import os
import pty
import resource
import socket
import subprocess
import threading
import time
from contextlib import suppress
from functools import partial

import psutil
import pytest

from firstfault.agent.shell import waiter
from firstfault.cli.run.printer import Printer
from tests.run.conftest import PATIENCE_S, needs_torch, script, until


@pytest.mark.job
def test_a_pipe_gets_every_byte_of_a_last_burst_however_slowly_it_reads(run, tmp_path):
    odd = b"\n\na\tb\xc2\xa0\xff\r" + b"x" * 200_000 + b"\n"
    written = odd + b"".join(b"result %d\n" % n for n in range(400_000)) + b"no end\xc2"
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
def test_nor_does_a_pipe_which_may_end_at_a_terminal(run, tmp_path):
    text = r"""
        import json
        print('a\x1b]0;title\x07 \x1b[31mb\0')
        print(json.dumps('\x9b\x7f\u202e\x1b', ensure_ascii=False))
        """
    job = run(script(tmp_path, text), stdout=subprocess.PIPE)
    plain, data = job.process.communicate(timeout=PATIENCE_S)[0].splitlines()
    assert plain == b"a\\x1b]0;title\\x07 b\\x00"
    assert data.isascii() and json.loads(data) == "\x9b\x7f\u202e\x1b"
    logged = next(job.folder.rglob("rank-0-g0.log")).read_bytes()
    assert logged == 'a\x1b]0;title\x07 \x1b[31mb\0\n"\x9b\x7f\u202e\\u001b"\n'.encode()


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
        log.with_suffix(".log.1").mkdir()  # so that it cannot be rotated
        parent.rlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    else:
        subprocess.run([*harm.split(), log], check=True)
    time.sleep(0.2)
    (tmp_path / "go").touch()
    shown = job.process.communicate(timeout=PATIENCE_S)[0].decode()
    assert shown.partition("first\n")[2] == "".join(f"{n}\n" for n in range(1, 2001))
    assert job.wait() == 0
    if harm == "fill":  # the waiter stays until the log has taken what it holds
        os.truncate(log, 0)
        until(lambda: log.read_text().endswith("2000\n"))


@pytest.mark.job
def test_a_loaders_complaint_as_the_waiter_starts_loses_no_output(run):
    env = os.environ | {"LD_PRELOAD": "/no/such/library.so"}
    job = run("--no-python", "echo", "results", env=env)
    assert job.wait() == 0 and "results\n" in job.output


@pytest.mark.job
def test_a_backlog_outlives_its_waiter(run, tmp_path):
    command, written = numbered(90_000)
    text = (
        f"{command}; touch {tmp_path}/a; until [ -e {tmp_path}/b ]; do sleep 0.05; done; {command}"
    )
    job = run("--no-python", "sh", "-c", text, stdout=subprocess.PIPE)
    until((tmp_path / "a").exists)
    until(lambda: next(job.folder.rglob("rank-0-g0.log")).stat().st_size == len(written))
    children = psutil.Process(job.process.pid).children()
    next(each for each in children if waiter.__file__ in each.cmdline()).kill()
    (tmp_path / "b").touch()
    assert (job.process.communicate(timeout=PATIENCE_S)[0] == 2 * written) is True


def numbered(count):
    """A command, and what it prints: lines of 1,000 bytes."""
    return f"seq -f %0999.0f {count}", b"".join(b"%0999d\n" % n for n in range(1, count + 1))


@pytest.mark.job
@pytest.mark.parametrize("returns", [True, False])
def test_no_rank_waits_for_a_reader_that_has_stalled(run, tmp_path, returns):
    command, written = numbered(140_000)
    job = run(
        "--no-python", "sh", "-c", f"{command}; touch {tmp_path}/done", stdout=subprocess.PIPE
    )
    until((tmp_path / "done").exists)
    if returns:
        assert (job.process.stdout.read() == written) is True
    job.process.stdout.close()
    assert job.wait() == 0 and not job.told("Verdict")


@pytest.mark.job
def test_a_limit_on_file_size_cuts_neither_the_output_nor_a_ranks_last_words(run, tmp_path):
    limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (20 << 20, 20 << 20))
    command, written = numbered(24_000)
    text = f"import os; os.system({command!r}); raise ValueError('its last words')"
    job = run(script(tmp_path, text), stdout=subprocess.PIPE, preexec_fn=limit)
    shown = job.process.communicate(timeout=PATIENCE_S)[0]
    assert shown.startswith(written) and shown.endswith(b"ValueError: its last words\n")
    assert any("ValueError: its last words" in line for line in job.told())
    assert not job.told("an agent failed")


@pytest.mark.job
@pytest.mark.parametrize("flags", [(), ("--elastic",)])
def test_syncing_the_output_syncs_the_log(run, tmp_path, flags):
    text = """
        import json, os, sys
        log = json.loads(os.environ["FIRSTFAULT_SEAT"])["log_path"]
        for n in range(200):
            print("loss", n)
            os.fsync(sys.stdout.fileno()) if n % 2 else os.fdatasync(sys.stderr)
            assert open(log).read().endswith(f"loss {n}\\n")
        try:
            os.fsync(os.pipe()[1])
        except OSError:
            print("another pipe cannot be synced")
        """
    job = run(*flags, script(tmp_path, text))
    until(lambda: "another pipe cannot be synced\n" in job.output or "Traceback" in job.output)
    assert "Traceback" not in job.output


@pytest.mark.job
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its output is a pipe")
def test_a_program_that_is_not_python_can_sync_its_output(run):
    assert run("--no-python", "sh", "-c", "echo loss; sync /dev/stdout").wait() == 0


@pytest.mark.job
def test_a_program_that_dies_because_it_cannot_sync_a_pipe_gets_no_host_named(run):
    job = run("--local-hosts=2", "--no-python", "sh", "-c", "echo loss; sync /dev/stdout")
    assert job.wait() != 0 and "Invalid argument" in job.output
    assert [line.split()[2] for line in job.told("Verdict:")] == ["unattributed:"]


@needs_torch
@pytest.mark.job
@pytest.mark.parametrize("then", ["it reads", "the rank hangs", "PyTorch times out"])
def test_a_stalled_reader_gets_no_host_named_though_the_disk_takes_nothing(run, tmp_path, then):
    text = f"""
        import datetime, json, os, shutil, time, torch, torch.distributed as dist
        dist.init_process_group("gloo")
        group = dist.new_group(timeout=datetime.timedelta(seconds=8)) if {"times" in then} else None
        for step in range(50):
            dist.all_reduce(torch.ones(4), group=group)
            if step == 1:
                shutil.rmtree(os.path.dirname(json.loads(os.environ["FIRSTFAULT_SEAT"])["log_path"]))
            if step == 32:
                open("{tmp_path}/full", "w").close()
            if dist.get_rank() == 0:
                print("x" * 2_000_000)
                time.sleep(600 * (step == 45 and {"hangs" in then}))
        """
    flags = "--local-hosts=2", "--collective-timeout=5"
    job = run(*flags, script(tmp_path, text), stdout=subprocess.PIPE)
    until((tmp_path / "full").exists)
    time.sleep(15)
    assert then == "PyTorch times out" or not job.verdicts()
    shown = job.process.communicate(timeout=PATIENCE_S)[0]
    if then == "it reads":
        assert job.wait() == 0 and shown.count(b"x" * 2_000_000 + b"\n") == 50
    named = [line.split()[3] for line in job.told("Verdict: a")]
    assert named == ["node0:"] * (then == "the rank hangs")


def test_with_no_disk_to_spare_a_backlog_is_bounded_and_loses_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(waiter, "MEMORY_PART_BYTES", 4)
    console, waiters_end = socket.socketpair()
    with console, waiters_end:
        backlog = waiter.Backlog(waiters_end.fileno(), str(tmp_path / "gone"))
        backlog.write(b"0123456789abcde")
        assert not backlog.is_full()
        backlog.write(b"fl")  # which ends inside a part
        assert backlog.is_full()
        backlog.write(b"ast")  # as the rank exits
        parts = [socket.recv_fds(console, 1, 1)[1][0] for _ in range(5)]
        assert b"".join(os.pread(part, 9, 0) for part in parts) == b"0123456789abcdeflast"
        for part in parts[:-1]:
            os.ftruncate(part, 0)
        for part in parts:
            os.close(part)
        assert not backlog.is_full()
        backlog.write(b"x" * 16)
        assert backlog.is_full()
        console.close()
        assert not backlog.is_full()


@pytest.mark.parametrize("keeps_up", [True, False], ids=["followed", "too fast"])
def test_an_adopted_ranks_log_is_followed_through_rotations(tmp_path, monkeypatch, keeps_up):
    """Its reader has stalled meanwhile."""
    shown, reads, log = [], threading.Event(), tmp_path / "rank-0-g0.log"
    monkeypatch.setattr(
        Printer, "_write", lambda _, data, last=False: (reads.wait(), shown.append(data))
    )
    if not keeps_up:
        monkeypatch.setattr(Printer, "_keep_up", lambda *_: None)
    log.write_text("0\n")
    printer = Printer()
    printer.follow(0, log, 0)
    until(lambda: printer.shown_to(log))
    for number in range(1, 4):
        log.replace(f"{log}.1")
        log.write_text(f"{number}\n")
        until(lambda: not keeps_up or len(printer._logs[log].files) > number)  # noqa: B023
    reads.set()
    printer.close()
    assert (b"".join(shown), printer.failed) == (
        (b"0\n1\n2\n3\n", False) if keeps_up else (b"0\n2\n3\n", True)
    )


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


@pytest.mark.job
def test_a_line_that_is_shown_unfinished_takes_in_no_other_ranks(run, tmp_path):
    text = """
        import os, sys, time
        def wait_for(words):
            while words not in open(sys.argv[1]).read():
                time.sleep(0.02)
        if os.environ["RANK"] == "0":
            print("first", end="", flush=True)
            wait_for("second")
            print()
        else:
            wait_for("\\nfirst")
            print("second", flush=True)
        """
    job = run("--nproc-per-node=2", script(tmp_path, text), tmp_path / "run0" / "output")
    assert job.wait() == 0
    assert [x for x in job.output.splitlines() if not x.startswith("[")] == ["first", "second"]
