"""The tests of a diagnosis as real processes, and the part of the agent that asks for them."""

import asyncio
import socket
import subprocess
import sys
from functools import partial

import numpy
import psutil
import pytest
import uvloop

from firstfault.agent.core import tester as core
from firstfault.agent.core.contract import RunTest, StopTest
from firstfault.agent.diagnosis import program, runner
from firstfault.config.agent import AgentTable
from firstfault.job import diagnosis as job
from firstfault.wire.peers import Address


def processes(host="a", port=0, **table):
    at = Address("127.0.0.1", port)
    return runner.TestProcesses(AgentTable(**table), host, lambda _: at, lambda: at)


def finish(future, said, result):
    if result.outcome in job.UNFINISHED:
        said.append(result.outcome)
    elif said == (["waiting", "met"] if result.test.peer else []):
        future.set_result(result)
    else:
        future.set_exception(AssertionError(f"{said} came before {result}"))


def results(*pairs):
    async def gather():
        futures = [asyncio.get_running_loop().create_future() for _ in pairs]
        for (tests, test), future in zip(pairs, futures, strict=True):
            tests.start(test, partial(finish, future, []))
        return [(each.outcome, each.detail) for each in await asyncio.gather(*futures)]

    return uvloop.run(gather())


@pytest.fixture
def without_torch(tmp_path):
    (tmp_path / "torch.py").write_text("raise ModuleNotFoundError('torch')")
    (python := tmp_path / "python").write_text(
        f'#!/bin/sh\nPYTHONPATH={tmp_path} exec {sys.executable} "$@"\n'
    )
    python.chmod(0o755)
    return {"diagnosis_python": str(python)}


def test_a_host_with_no_pytorch_still_multiplies(without_torch):
    tests = [(processes(**without_torch), job.Test(kind, kind)) for kind in ("compute", "local")]
    assert [outcome for outcome, _ in results(*tests)] == ["passed", "skipped"]


def test_one_wrong_number_fails_the_product():
    def multiply(a, b):
        product = a @ b
        product[17, 3] += 1
        return product

    program.check_products(numpy.matmul, 64, "here")
    with pytest.raises(program.Failed, match="wrong on here"):
        program.check_products(multiply, 64, "here")


@pytest.mark.parametrize("has_torch", [True, False])
def test_two_hosts_use_the_best_transport_that_both_have(has_torch, without_torch):
    if has_torch:
        pytest.importorskip("torch")
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    one = processes("a", port), job.Test("t", "peer", "b")
    other = processes("b", port, **({} if has_torch else without_torch)), job.Test("t", "peer", "a")
    for outcome, detail in results(one, other):
        assert (outcome, detail.startswith("over TCP")) == ("passed", not has_torch)


ONE_GPU = """
import os, pathlib, runpy, socket, sys, torch, torch.distributed as dist
def communicator(store, rank, size):
    store.set(str(rank), os.environ.get("NCCL_HOSTID", socket.gethostname()))
    is_shared, gloo = store.get("0") == store.get("1"), dist.ProcessGroupGloo(store, rank, size)
    gloo.barrier().wait()
    if is_shared or os.environ["MISUSED"]:
        raise dist.DistBackendError("NCCL error in: NCCLUtils.cpp:93, invalid usage\\nncclInvalidUsage")
    return gloo
dist.ProcessGroupNCCL, torch.cuda.set_device, torch.Tensor.to = communicator, id, lambda x, _: x
torch.version.cuda, torch.cuda.init, torch.cuda.device_count = "13", int, lambda: 1
pathlib.Path.glob = lambda *_: ["nvidia0"]
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


@pytest.mark.parametrize(("misused", "outcome"), [("", "passed"), ("1", "inconclusive")])
def test_two_hosts_that_share_a_gpu_sum_over_nccl(tmp_path, monkeypatch, misused, outcome):
    """The stand-in refuses two ranks of one host on one GPU, as NCCL does."""
    pytest.importorskip("torch")
    monkeypatch.setenv("MISUSED", misused)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    (python := tmp_path / "python").write_text(f"#!{sys.executable}\n{ONE_GPU}")
    python.chmod(0o755)
    with socket.create_server(("127.0.0.1", 0)) as free:
        on = partial(processes, port=free.getsockname()[1], diagnosis_python=str(python))
    ends = results((on("a"), job.Test("t", "peer", "b")), (on("b"), job.Test("t", "peer", "a")))
    assert [(found, "NCCL" in detail) for found, detail in ends] == [(outcome, True)] * 2


def test_an_exchange_with_nobody_fails():
    tester, test = core.Tester([]), job.Test("t", "peer", "b", peer_is_ready=True)

    async def first_word():
        said = asyncio.get_running_loop().create_future()
        processes().start(test, said.set_result)
        return await said

    tester.ask(test, True, 0.0)
    tester.on_result(uvloop.run(first_word()), True, 0.0)
    for at_s in range(22):
        tester.ask(test, True, at_s)
    assert [each.outcome for each in tester.results] == ["failed"]


@pytest.mark.parametrize(
    ("said", "peer_is_ready", "outcome"),
    [("waiting", True, "failed"), ("waiting", False, "waiting"), ("met", True, "met")],
)
def test_an_exchange_with_nobody_fails_once_both_ends_have_loaded(said, peer_is_ready, outcome):
    tester, test = core.Tester([]), job.Test("t", "peer", "b")
    tester.ask(test, True, 0.0)
    tester.on_result(job.TestResult(test, said), True, 0.0)
    for at_s in range(22):
        tester.ask(job.Test("t", "peer", "b", peer_is_ready=peer_is_ready), True, at_s)
    assert [each.outcome for each in tester.results] == [outcome]


@pytest.mark.parametrize(
    ("command", "outcome", "detail"),
    [
        ([], "skipped", "names no command"),
        (["sh", "-c", "sleep 60 & exit 0"], "passed", "sh"),
        (["sh", "-c", r"printf 'ok\nGPU 3\033 failed\n\n'; exit 2"], "failed", "2: GPU 3  failed"),
        (["sh", "-c", "kill -9 $$"], "inconclusive", "signal 9"),
        (["sh", "-c", "no-such-command"], "inconclusive", "status 127"),
        (["no-such-command"], "inconclusive", "No such file"),
    ],
)
def test_only_the_sites_own_word_is_its_failure(command, outcome, detail):
    ((found, said),) = results((processes(diagnosis=command), job.Test("t", "site")))
    assert (found, detail in said) == (outcome, True)


def test_a_test_that_hangs_fails_and_a_python_that_is_missing_does_not():
    hung = processes(diagnosis=["sleep", "60"], diagnosis_timeout_s=0.1), job.Test("t", "site")
    missing = processes(diagnosis_python="no-such-python"), job.Test("t", "compute")
    assert [outcome for outcome, _ in results(hung, missing)] == ["failed", "inconclusive"]


def test_a_test_ends_with_its_agent():
    request = '{"kind": "site", "command": ["sleep", "600"]}'
    with subprocess.Popen(
        [sys.executable, runner.PROGRAM, request],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True,
    ) as test:  # fmt: skip
        while not (children := psutil.Process(test.pid).children()):
            pass
        test.stdin.close()
        assert test.wait(60) == -9
    _, alive = psutil.wait_procs(children, 1)
    assert all(each.status() == psutil.STATUS_ZOMBIE for each in alive)


FIRST, LATER = job.Test("1", "compute", diagnosis=1), job.Test("2", "compute", diagnosis=2)


def test_an_agent_runs_a_test_once_and_none_of_an_earlier_diagnosis():
    tester = core.Tester(effects := [])
    for test in (FIRST, FIRST, LATER, FIRST):
        tester.ask(test, True, 0.0)
    tester.on_result(job.TestResult(FIRST, "failed"), True, 1.0)
    tester.on_result(passed := job.TestResult(LATER, "passed"), True, 1.0)
    tester.ask(LATER, True, 2.0)
    assert (effects, tester.results) == ([RunTest(FIRST), StopTest(), RunTest(LATER)], (passed,))


@pytest.mark.parametrize(("idle", "at_s"), [(False, 1.0), (True, 200.0)], ids=["ranks", "frozen"])
def test_a_test_that_is_overtaken_is_inconclusive(idle, at_s):
    tester = core.Tester(effects := [])
    tester.ask(FIRST, True, 0.0)
    tester.on_result(job.TestResult(FIRST, "failed", "it hung"), idle, at_s)
    tester.ask(FIRST, True, at_s)
    assert effects == [RunTest(FIRST), StopTest()]
    assert [each.outcome for each in tester.results] == ["inconclusive"]
