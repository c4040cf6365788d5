"""Real PyTorch scripts that know nothing of firstfault, on Gloo."""

import os
import signal
from importlib.util import find_spec
from pathlib import Path

import pytest

from firstfault.cli.run.local import free_ports
from tests.run.conftest import until

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(not find_spec("torch"), reason="needs the torch extra"),
]

PIPELINE = Path(__file__).parents[2] / "examples" / "unchanged_pipeline.py"

DDP = """
import os, time, torch, torch.distributed as dist
# DDP and the first backward pass import more, which can outlast a short time-out.
import torch._dynamo
torch.ones(1, requires_grad=True).backward(torch.ones(1))
dist.init_process_group("gloo")
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4))
first_try = os.environ["TORCHELASTIC_RESTART_COUNT"] == "0"
for step in range(10):
    if first_try and step == 5 and dist.get_rank() == 1:
        {trouble}
    model(torch.ones(4)).sum().backward()
dist.destroy_process_group()
"""


@pytest.mark.parametrize(
    ("fault", "victim", "rule"),
    [(signal.SIGKILL, 1, "fatal_record"), (signal.SIGSTOP, 2, "hang"), (signal.SIGUSR1, 3, "hang")],
    ids=["kill", "stop", "hang"],
)
def test_four_agents_name_the_host_and_restart_the_job(run, tmp_path, fault, victim, rule):
    flags = [
        "--nnodes=4",
        f"--master-port={free_ports(16)}",
        "--spares=1",
        "--max-restarts=3",
        "--collective-timeout=4",
    ]
    script = [PIPELINE, "--stages=2", "--until", tmp_path / "enough"]
    nodes = [run(*flags, f"--node-rank={node}", *script) for node in range(4)]
    pids = [until(lambda rank=rank: nodes[rank].pids(rank))[0] for rank in range(4)]

    os.kill(pids[victim], fault)
    until(lambda: len(nodes[0].pids(0)) == 2)

    (verdict,) = nodes[0].verdicts()
    assert (verdict.outcome, verdict.hosts) == ("attributed", (f"node{victim}",))
    assert (verdict.ranks, verdict.findings[0].rule) == ((victim,), rule)
    (plan,) = nodes[0].plans()
    assert (plan.scope, plan.moves) == ("full", {victim: "spare0"})
    (tmp_path / "enough").touch()
    assert [node.wait() for node in nodes] == [0, 0, 0, 0]
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids)


@pytest.mark.parametrize(
    ("trouble", "said"),
    [
        ("raise KeyError('labels')", "KeyError: 'labels'"),
        ("time.sleep(600)", "never entered"),
        ("import atexit; atexit.register(time.sleep, 600); {}['labels']", "KeyError: 'labels'"),
    ],
    ids=["exception", "hang", "exception and no exit"],
)
def test_it_sees_the_collectives_that_ddp_issues_from_cpp(run, tmp_path, trouble, said):
    script = tmp_path / "ddp.py"
    script.write_text(DDP.format(trouble=trouble))

    job = run("--local-hosts=3", "--spares=1", "--collective-timeout=4", "--max-restarts=3", script)

    assert job.wait() == 0
    told = [line for line in job.output.splitlines() if line.startswith("[firstfault]")]
    (verdict,) = [line for line in told if "Verdict" in line]
    assert "attributed node1:" in verdict
    assert any(said in line for line in told)


def test_one_machine_with_no_spare_restarts_in_place_and_blames_no_rank_that_waits_to_join(
    run, tmp_path
):
    script = tmp_path / "join.py"
    script.write_text(
        "import os, time, torch.distributed as dist\n"
        "dist.init_process_group('gloo')\n"
        "dist.barrier()\n"
        "if os.environ['TORCHELASTIC_RESTART_COUNT'] == '0' and dist.get_rank() == 1:\n"
        "    time.sleep(600)\n"
        "dist.new_group([0, 1])\n"
        "dist.barrier()\n"
    )

    job = run("--nproc-per-node=3", "--collective-timeout=4", "--max-restarts=3", script)

    assert job.wait() == 0
    (verdict,) = [line for line in job.output.splitlines() if "Verdict" in line]
    assert ": rank 1 on " in verdict and "new_group" in verdict
