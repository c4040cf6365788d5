"""Groups on NCCL, against its stand-in. tests/gpu has the real thing."""

import re
import subprocess
import sys
import weakref
from functools import partial
from pathlib import Path
from time import sleep
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.transport.groups import Aborted, Group, Needs, end_threads  # noqa: E402
from tests.pytorch import stand_in_nccl, test_proof, test_transformer  # noqa: E402
from tests.run.conftest import run, script, until  # noqa: E402, F401

ON_STAND_IN = Path(__file__).with_name("on_stand_in.py")


@pytest.fixture
def twins(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    put = partial(monkeypatch.setattr, raising=False)
    stand_in_nccl.install(put, lambda _: stand_in_nccl.Stream())
    cards, formed = {}, []
    form = partial(Needs(gpu=torch.device("cpu")).form, "127.0.0.1")

    def listener(rank):
        introduce = lambda _, card: cards.update({rank: card})  # noqa: E731
        return SimpleNamespace(introduce=introduce, formed=formed.append, failed=pytest.fail)

    groups = [Group(1, [0, 1], rank, form, listener(rank)) for rank in range(2)]
    until(lambda: len(cards) == 2)
    for group in groups:
        group.connect(cards)
    until(lambda: len(formed) == 2)
    yield groups
    end_threads(groups)


def test_an_operation_that_ends_only_by_an_abort_is_not_taken_for_a_result(twins):
    call = twins[0].reduce(tensor := torch.ones(3))
    twins[0].abort()
    until(lambda: tensor.isnan().all())
    with pytest.raises(Aborted):
        twins[0].wait_for(call)
    twins[1].wait_for(twins[1].reduce(torch.ones(3)))  # or Gloo's sum would be left behind


def test_no_communicator_is_left_for_the_interpreters_exit(twins, monkeypatch):
    """Though its abort is slow, and calls that were begun behind a stuck one are never awaited."""
    monkeypatch.setattr("firstfault.torch.transport.groups.EXIT_WAIT_S", 0.0)
    abort = stand_in_nccl.Communicator.abort
    monkeypatch.setattr(stand_in_nccl.Communicator, "abort", lambda it: (sleep(0.3), abort(it)))
    backends = [weakref.ref(group.backend) for group in twins]
    sums = [group.backend._group._gloo for group in twins]
    for _ in range(2):
        twins[0].reduce(torch.ones(3))
    end_threads(twins)
    left = [backend() for backend in backends]
    for _ in range(2):  # or Gloo's sums would be left behind
        sums[1].allreduce([torch.ones(3)]).wait()
    assert left == [None, None]


def test_a_group_forms_without_the_store_that_waits_for_name_servers(monkeypatch, request):
    made, plain = [], torch.distributed.TCPStore
    monkeypatch.setattr(
        torch.distributed,
        "TCPStore",
        lambda *given, **named: made.append(given) or plain(*given, **named),
    )
    groups = request.getfixturevalue("twins")
    tensors = [torch.ones(3), torch.ones(3)]
    calls = [group.reduce(tensor) for group, tensor in zip(groups, tensors, strict=True)]
    for group, call in zip(groups, calls, strict=True):
        group.wait_for(call)
    assert [tensor.tolist() for tensor in tensors] == [[2.0] * 3] * 2
    assert not made


@pytest.mark.parametrize("size", [4, 16, 17, 192, 1024])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16], ids=str)
def test_a_ring_errs_by_less_than_twice_a_tree_unless_it_may_round(twins, size, dtype):
    random = torch.Generator().manual_seed(0)
    parts = torch.randn(4000, generator=random) + torch.randn(size, 4000, generator=random)
    parts, backend = (parts / size).to(dtype), twins[0].backend
    backend.messages = SimpleNamespace(size=size, close=backend.messages.close)
    backend._group.allreduce = lambda tensors, _: [tensors[0].add_(each) for each in parts[1:]]

    def tree(some):
        return some[0] if len(some) == 1 else tree(some[::2]) + tree(some[1::2])

    def error(total):
        return (total.double() - parts.double().sum(0)).norm()

    def ring(may_round):
        backend.reduce(total := parts[0].clone(), may_round)()
        return total

    assert error(ring(may_round=False)) < 2 * error(tree(parts))
    assert ring(may_round=True).equal(sum(parts))


@pytest.mark.job
def test_a_twin_that_stops_as_the_group_forms_hangs_nobody(run, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("SCRIPT", str(test_transformer.SCRIPT))
    monkeypatch.setattr(test_transformer, "SCRIPT", ON_STAND_IN)
    faults = ["kill:reduction:2:0:5", "stop:forming:3:1:0"]
    ends = test_transformer.train(run, tmp_path / "checkpoints", faults)
    assert {end["backend"] for end in ends} == {"Nccl"}


STALLS = """
import sys, torch, firstfault.torch
from firstfault.torch.transport import averaging
def exchange(*given, plain=averaging._exchange_reports):
    reports = plain(*given)
    if (job.replica, job.step) == (1, 5):
        torch.cuda._sleep(10**11)
    return reports
averaging._exchange_reports = exchange
torch.manual_seed(0)
job, model = firstfault.torch.join(sys.argv[1]), torch.nn.Linear(2, 2)
job.track(model, torch.optim.SGD(model.parameters()))
for step in job.steps(10**6):
    with step:
        model(torch.ones(2) * step.batch).sum().backward()
        model.weight.grad /= 2  # so that its sum begins only after the reports
    if step.number == 5:
        print("trained on with", step.members, flush=True)
"""


@pytest.mark.job
def test_a_rank_whose_stream_stalls_ahead_of_its_sum_is_named_alone(run, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("SCRIPT", str(script(tmp_path, STALLS)))
    flags = "--elastic", "--local-hosts=2", "--collective-timeout=8"
    job = run(*flags, ON_STAND_IN, tmp_path / "checkpoints")
    assert "Verdict: attributed node1:" in until(lambda: job.told("Verdict"))[0]
    until(lambda: "trained on with (0,)" in job.output)


HANGS = """
import sys, time, torch, firstfault.torch
torch.manual_seed(0)
job, model = firstfault.torch.join(sys.argv[1]), torch.nn.Linear(2, 2)
job.track(model, torch.optim.SGD(model.parameters()))
for step in job.steps(10**6):
    with step:
        if (job.replica, step.number) == (1, 20):
            time.sleep(600)
        model(torch.ones(2)).sum().backward()
        time.sleep(0.02)
    if step.number == 25:
        print("trained on with", step.members, flush=True)
"""


@pytest.mark.job
def test_twins_that_an_early_sum_holds_in_their_passes_are_seen_to_wait(run, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("SCRIPT", str(script(tmp_path, HANGS)))
    flags = "--elastic", "--local-hosts=3", "--collective-timeout=8"
    job = run(*flags, ON_STAND_IN, tmp_path / "checkpoints")
    assert "Verdict: attributed node1:" in until(lambda: job.told("Verdict"))[0]
    assert "trained on with (0, 2)" in job.output


BY_DEFAULT = """
import os, signal, sys, torch, firstfault.torch
from unittest.mock import patch
from firstfault.torch.transport import nccl, proof, world
nccl.is_available = lambda: True  # but for a replica's own world
world.World._form = patch.object(nccl, "is_available", lambda: False)(world.World._form)
proof.COMMAND = sys.executable, "-c", os.environ["CHILD"]
torch.manual_seed(0)
job = firstfault.torch.join(sys.argv[1], reduce_dtype=torch.float32)
model = torch.nn.Linear(2, 2, dtype=torch.bfloat16)
job.track(model, torch.optim.SGD(model.parameters()))
for step in job.steps(10**6):
    with step:
        if (job.replica, job.generation, step.number) == (0, 0, 5):
            os.kill(os.getpid(), signal.SIGKILL)
        model(torch.ones(2, dtype=torch.bfloat16) * (step.batch % 7 + 1)).sum().backward()
    if job.generation and step.committed and len(step.members) == 2 and "said" not in vars():
        (kind,) = {each.flat.dtype for each in job._point.averager._buckets._buckets}
        said = type(job._runtime.latest_group().backend).__name__
        print("summed by", said, "in", kind, flush=True)
"""


@pytest.mark.job
@pytest.mark.parametrize(("fault", "backend"), [("pass", "Nccl"), ("os.abort()", "Trees")])
def test_the_self_test_decides_by_default_also_for_a_joiner_and_status_tells(
    run,  # noqa: F811
    tmp_path,
    monkeypatch,
    fault,
    backend,
):
    monkeypatch.setenv("SCRIPT", str(script(tmp_path, BY_DEFAULT)))
    monkeypatch.setenv("CHILD", test_proof.CHILD.format(fault=fault))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    job = run("--elastic", "--local-hosts=2", "--spares=1", ON_STAND_IN, tmp_path / "checkpoints")
    until(lambda: "summed by" in job.output)
    assert f"summed by {backend} in torch.float32" in job.output
    assert len(job.told("Verdict")) == 1
    is_slow = backend == "Trees"
    assert job.output.count("NCCL failed its self-test") == is_slow
    config = re.search(r"status -c (\S+)`", job.output)[1]
    status = sys.executable, "-m", "firstfault", "status", "-c", config
    said = partial(subprocess.run, status, capture_output=True, text=True)
    assert "step" in said().stdout
    until(lambda: ("through host memory" in " ".join(said().stdout.split())) == is_slow)


# In each, one twin has sent early sums and waits for its device, while the other needs its word.
UNEVEN = """
import sys, torch, firstfault.torch
torch.manual_seed(0)
job, model = firstfault.torch.join(sys.argv[1]), torch.nn.Linear(2, 2, dtype=torch.float64)
job.track(model, torch.optim.SGD(model.parameters(), 1.0))
first = model.bias.detach().clone()
for steps, total in job.phases([(4, 4), (8, 3), (99, 2)]):
    for step in job.steps(steps, global_batches=total):
        with step:
            for batch in step.work:
                (model(torch.ones(2, dtype=torch.float64) * batch).sum() * (batch + 1)).backward()
        if step.committed and job.step == 8:
            print("moved by", round((first - model.bias)[0].item(), 9), flush=True)
        if step.committed and job.step > 10 + 99 * job.replica:
            break
"""


@pytest.mark.job
def test_no_rank_waits_for_the_word_of_a_twin_whose_device_waits_for_its_sums(
    run,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    """Neither to compare shares as a loop begins, nor to leave a loop in which the twin stays."""
    monkeypatch.setenv("SCRIPT", str(script(tmp_path, UNEVEN)))
    job = run("--elastic", "--local-hosts=2", ON_STAND_IN, tmp_path / "checkpoints")
    until(lambda: job.told("Verdict") or "but others train on" in job.output)
    assert job.output.count(f"moved by {136 / 4 + 270 / 3}") == 2
    assert "but others train on" in job.output


WRITES = """
import sys, torch, firstfault.torch
torch.manual_seed(0)
job, model = firstfault.torch.join(sys.argv[1]), torch.nn.Linear(2, 2)
job.track(model, torch.optim.SGD(model.parameters()))
for step in job.steps(7, global_batches=2):
    with step:
        for batch in step.work:
            if batch != 11:
                model(torch.ones(2) * batch).sum().backward()
            if step.number == 5:
                job.write(sys.argv[1] + "/note", lambda file: file.write(b"x"))
print("trained to", job.step, flush=True)
"""


@pytest.mark.job
def test_nor_for_a_leads_write_within_the_passes(run, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("SCRIPT", str(script(tmp_path, WRITES)))
    job = run("--elastic", "--local-hosts=2", ON_STAND_IN, tmp_path / "checkpoints")
    until(lambda: job.told("Verdict") or job.output.count("trained to 7") == 2)
    assert not job.told("Verdict")
