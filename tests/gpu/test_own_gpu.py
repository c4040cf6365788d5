"""On a real driver: a rank names the GPU that it computes on, as the kernel's records do."""

import subprocess
import sys

import pytest

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")

RANK = """
import sys, torch
from firstfault.rank.gpu import OwnGpu
from firstfault.rank.progress import Progress
held = torch.ones(1, device=sys.argv[1])
print(OwnGpu().address(Progress(0, 1, 0, "running", (), {}, 0.0)))
"""


def said(device):
    return subprocess.check_output([sys.executable, "-c", RANK, device], text=True).strip()


def test_a_rank_names_its_gpu_only_if_it_computes_on_one():
    query = ["nvidia-smi", "--query-gpu=pci.bus_id", "--format=csv,noheader"]
    listed = subprocess.check_output(query, text=True).lower().split()
    assert f"0000{said('cuda')}.0" in listed
    assert said("cpu") == ""
