"""Sharded optimizers and experts across replicas, beside plain PyTorch on all four ranks."""

import re
from ast import literal_eval
from pathlib import Path

import pytest

pytest.importorskip("torch")

from tests.pytorch.shaped import assert_alike, elastic, plain

pytestmark = pytest.mark.job

SCRIPT = Path(__file__).with_name("tied.py")
FAULTS = (
    *("kill:pass:1:4", "await:pass:2:15"),
    *("stop:pass:2:20", "wake:pass:0:22", "await:pass:0:26"),
    *("kill 30:pass:0:33", "kill 30:pass:2:33"),
)


def steps_of(run):
    """As each rank saw them: the number, the batches, the metrics, and whether it was a witness."""
    lines = re.findall(r"step\|(\d+)\|\d\|(.*)\|(.*)\|(True|False)", run.output)
    return [tuple(map(literal_eval, line)) for line in lines]


@pytest.mark.parametrize(("model", "flag"), [("fsdp", "--shard=2"), ("moe", "--ep=2")])
def test_a_kill_a_pause_and_a_full_restart_change_nothing(tmp_path, model, flag):
    run = elastic(tmp_path / "ours", 4, [flag], SCRIPT, model, "fixed", *FAULTS)
    assert_alike(run.ends, plain(tmp_path / "theirs", 4, SCRIPT, model), 1e-12)
    assert run.told("Verdict")[0].split()[2:4] == ["attributed", "node1:"]
    assert "replica 3 sits out: node2" in run.output
    assert "step 30 gives the same update" in run.output
    steps = steps_of(run)
    assert {tuple(batches) for _, batches, *_ in steps} == {(0, 1, 2, 3), (2, 3), (0, 1)}
    assert any(is_witness for *_, is_witness in steps)
    for number, batches, _, _ in steps:
        assert sorted(sum(batches.values(), ())) == list(range(4 * number, 4 * number + 4))


def test_each_replica_has_its_batch_and_a_host_that_computes_wrongly_is_named(tmp_path):
    run = elastic(tmp_path, 6, ["--shard=2"], SCRIPT, "fsdp", "wrong", "waits", "await:pass:0:30")
    assert "stuck" not in run.output  # a peer in a long section excuses the replica that waits
    assert [line.split()[2:4] for line in run.told("Verdict")] == [["attributed", "node3:"]]
    used = {number: batches for number, batches, *_ in steps_of(run)}
    (total,) = set(re.findall(r"replica \d of 6 ends after (\d+) batches", run.output))
    assert sorted(b for each in used.values() for b in each.values()) == list(range(int(total)))
    assert {len(each) for each in used.values()} == {4, 6} and len(used[39]) == 6
    assert {shared["replica"] for _, each, shared, _ in steps_of(run) if len(each) == 4} == {2.5}


def test_tied_replicas_that_exchange_nothing_are_refused(job):
    done = job(
        """
        job.track(model, optimizer)
        for step in job.steps(20):
            with step:
                model(torch.ones(2) * step.batch).sum().backward()
        """,
        flags=["--shard=2"],
    )
    assert done.status == 1 and "exchanged nothing in a whole step" in done.output


# The experts begin equal, and each replica sends its one row to the other only in every third step.
ROUTED = """
import torch.distributed as dist
from torch.distributed.nn.functional import all_to_all_single
torch.manual_seed(0)
model = torch.nn.ModuleDict({name: torch.nn.Linear(2, 2) for name in ("router", "expert", "late")})
torch.manual_seed(job.replica % 2)
model["head"] = torch.nn.Linear(2, 1, bias=False)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
job.track(model, optimizer)
for step in job.steps(20, manual=True):
    with step:
        x = model.router(torch.ones(1, 2) * math.sin(step.batch + 1))
        sizes = [int((to == job.replica % 2) != (step.number % 3 == 2)) for to in range(2)]
        swap = lambda x: all_to_all_single(torch.empty(1, 2), x, sizes, sizes, job.tied_group)
        model.head(model.late(swap(model.expert(swap(x))))).square().sum().backward()
        dist.all_reduce(model.router.weight.grad, group=job.tied_group)
        if step.number < int(sys.argv[1]):
            dist.all_reduce(model.router.bias.grad, group=job.tied_group)
        step.reduce()
        for each in model.late.parameters():
            dist.all_reduce(each.grad, group=job.tied_group)
        optimizer.step(), optimizer.zero_grad()
"""


@pytest.mark.parametrize("forgets_from", [0, 5])
def test_one_parameter_that_tied_replicas_do_not_reduce_is_refused(job, forgets_from):
    done = job(ROUTED, forgets_from, flags=["--ep=2"])
    assert done.status == 1 and "copies of router.bias began equal, but" in done.output


def test_equal_experts_a_late_reduction_and_a_head_for_each_replica_are_not(job):
    done = job(ROUTED, 20, hosts=4, flags=["--ep=2"])
    assert done.status == 0 and done.output.count("of its own, which it trains") == 1
    assert "has a head.weight of its own" in done.output
