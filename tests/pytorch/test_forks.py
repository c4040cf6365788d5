"""A script may fork at any time, so no thread of ours may be setting an operator up beside it."""

import subprocess

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

# Each first use registers a destructor. A thread that holds the interpreter's lock excludes forks.
COUNTER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

int PyGILState_Check(void) __attribute__((weak));
_Atomic int uses_beside;

int __cxa_atexit(void (*destructor)(void *), void *object, void *library) {
    int (*plain)(void (*)(void *), void *, void *) = dlsym(RTLD_NEXT, "__cxa_atexit");
    uses_beside += gettid() != getpid() && PyGILState_Check && !PyGILState_Check();
    return plain(destructor, object, library);
}
"""

SCRIPT = """
import ctypes, threading
uses = ctypes.c_int.in_dll(ctypes.CDLL(None), "uses_beside")
at_first = uses.value
job.track(model, torch.optim.AdamW(model.parameters()), counts)
for step in job.steps(1000):
    with step:
        if (step.number, job.replica) == (12, 1):
            die_once()
        model(torch.ones(2)).sum().backward()
    if until_whole(step, 12):
        break
ours = uses.value - at_first
(thread := threading.Thread(target=torch.ones(1).sinc)).start(), thread.join()
note(ours=ours, is_counting=uses.value - at_first > ours)
"""


def test_no_operator_is_first_used_beside_the_script(job, tmp_path, monkeypatch):
    library = tmp_path / "counter.so"
    command = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(command, input=COUNTER, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    done = job(SCRIPT)
    assert done.status == 0, done.output
    assert [(note["ours"], note["is_counting"]) for note in done.notes] == [(0, True)] * 2
