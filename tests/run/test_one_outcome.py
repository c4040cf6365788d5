"""Every node of a job learns the same end, and the same roles."""

import signal

import pytest

from firstfault import records
from firstfault.cli.run.local import free_ports
from tests.run.conftest import script, until

pytestmark = pytest.mark.job

WAITS = """
import os, time
print(f"rank {os.environ['RANK']} trains as pid {os.getpid()}")
while not os.path.exists(__file__ + os.environ["RANK"]):
    time.sleep(0.05)
"""


@pytest.fixture
def nodes(run, tmp_path, request):
    flags = "--nnodes=2", "--max-restarts=2", f"--master-port={free_ports(1)}"
    flags += getattr(request, "param", ())
    path = script(tmp_path, WAITS)
    started = [run(*flags, f"--node-rank={node}", path) for node in (0, 1)]
    until(lambda: started[0].pids(0) and started[1].pids(1))
    return started


@pytest.mark.parametrize("nodes", [(), ("--elastic",)], indirect=True, ids=["unchanged", "elastic"])
@pytest.mark.parametrize(("node", "number"), [(0, signal.SIGINT), (1, signal.SIGTERM)])
def test_a_signal_to_one_node_ends_all_and_restarts_nothing(nodes, node, number):
    nodes[node].process.send_signal(number)
    assert [each.wait() for each in nodes] == [128 + number] * 2
    assert [len(nodes[rank].pids(rank)) for rank in (0, 1)] == [1, 1]
    assert not any(each.told("Verdict") or each.told("Plan") for each in nodes)


def test_a_signal_to_a_node_whose_ranks_have_finished_ends_no_other(nodes, tmp_path):
    (tmp_path / "train.py1").touch()
    until(lambda: any(isinstance(each, records.Finished) for each in nodes[0].records()))
    nodes[1].process.send_signal(signal.SIGTERM)
    assert nodes[1].wait() == 128 + signal.SIGTERM
    (tmp_path / "train.py0").touch()
    assert nodes[0].wait() == 0


def test_ranks_are_numbered_within_their_role(run):
    flags = "--nnodes=3", "--nproc-per-node=2", f"--master-port={free_ports(1)}", "--no-python"
    says = "sh", "-c", "echo role $RANK $ROLE_NAME $ROLE_RANK/$ROLE_WORLD_SIZE"
    nodes = [
        run(*flags, f"--node-rank={n}", f"--role={role}", *says) for n, role in enumerate("aba")
    ]
    assert [each.wait() for each in nodes] == [0, 0, 0]
    said = [line[5:] for each in nodes for line in each.output.splitlines() if line[:5] == "role "]
    assert sorted(said) == ["0 a 0/4", "1 a 1/4", "2 b 0/2", "3 b 1/2", "4 a 2/4", "5 a 3/4"]
