"""A rank under a scheduler outlives SIGTERM only to save, and its children never do."""

import os
import signal
import subprocess
import sys

import pytest

sigterm = pytest.importorskip("firstfault.torch.checkpoints.sigterm")

SCRIPT = """
import multiprocessing, os, runpy, signal, sys, threading
asked = threading.Event()
runpy.run_path(sys.argv[1])["defer_sigterm"](lambda: asked.set() or sys.argv[2] == "stopping")
runs = multiprocessing.get_context("fork").Event()
child = multiprocessing.get_context("fork").Process(target=lambda: [runs.set(), signal.pause()])
child.start(), runs.wait(), child.terminate(), child.join()
print(child.exitcode, flush=True)
os.kill(os.getpid(), signal.SIGTERM)
asked.wait()
for thread in set(threading.enumerate()) - {threading.main_thread()}:
    thread.join()
"""


@pytest.mark.parametrize(
    ("grace_s", "job", "status"),
    [
        ("0.1", "stopping", 0),
        ("0.1", "training", -signal.SIGTERM),
        ("", "stopping", -signal.SIGTERM),
    ],
)
def test_sigterm_ends_a_rank_unless_a_stop_follows_in_time(grace_s, job, status):
    done = subprocess.run(
        [sys.executable, "-c", SCRIPT, sigterm.__file__, job],
        env=os.environ | {sigterm.GRACE_VARIABLE: grace_s},
        capture_output=True,
        timeout=60,
    )
    assert (done.returncode, int(done.stdout)) == (status, -signal.SIGTERM)
