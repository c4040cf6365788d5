"""Which GPU a rank says is its own, with a stand-in for torch.cuda."""

import sys
from types import SimpleNamespace

import pytest

from firstfault.rank.gpu import VARIABLE, OwnGpu
from firstfault.rank.progress import Progress
from tests.agent.driver import XID_79, Driver


def at(step, now_s=0.0):
    return Progress(0, step, 0, "running", (), {}, now_s)


@pytest.fixture
def cuda(monkeypatch):
    cuda = SimpleNamespace(reserved=[0, 0, 0], name="NVIDIA H100", is_initialized=lambda: True)
    cuda.device_count, cuda.memory_reserved = lambda: 3, lambda index: cuda.reserved[index]
    cuda.get_device_properties = lambda index: SimpleNamespace(
        name=cuda.name, pci_domain_id=0, pci_bus_id=0x3A + index, pci_device_id=0
    )
    monkeypatch.setitem(sys.modules, "torch.cuda", cuda)
    return cuda


def test_it_is_the_one_with_most_memory_once_work_has_begun_and_stays_so(cuda):
    gpu = OwnGpu()
    assert gpu.address(at(1)) == ""
    cuda.reserved = [2, 0, 0]  # a stray tensor, before the model is loaded
    assert gpu.address(at(0, 5.0)) == ""
    cuda.reserved = [2, 900, 0]
    assert gpu.address(at(1, 6.0)) == "0000:3b:00"
    cuda.memory_reserved = None
    assert gpu.address(at(2, 60.0)) == "0000:3b:00"


def test_a_slice_of_a_shared_gpu_is_claimed_only_as_a_slice(cuda):
    cuda.reserved, cuda.name = [900, 0, 0], "NVIDIA H100 80GB HBM3 MIG 1g.10gb"
    assert OwnGpu().address(at(1)) == "0000:3a:00 slice"


def test_the_environment_can_say_it_and_a_mistake_there_is_named(monkeypatch):
    monkeypatch.setenv(VARIABLE, "00000000:9D:00.0")
    assert OwnGpu().address(at(0)) == "00000000:9D:00.0"
    monkeypatch.setenv(VARIABLE, "3")
    with pytest.raises(ValueError, match="FIRSTFAULT_GPU is '3'"):
        OwnGpu()


@pytest.mark.parametrize(
    ("line", "convicts"),
    [
        (XID_79, True),
        (XID_79.replace("3b", "9d"), False),
        ("NVRM: Xid (PCI:0000:3b:00): 48, An uncorrectable double bit error (DBE)", False),
    ],
    ids=["its GPU is gone", "another is", "some slice's memory is bad"],
)
def test_a_slice_is_dead_at_once_only_with_its_whole_gpu(line, convicts):
    driver = Driver.training()
    for rank in (0, 1):
        driver.publish(rank, gpu="0000:3b:00 slice")
    driver.do("on_lines", [line])
    driver.wait(1)
    assert (driver.beat.broken, bool(driver.faults())) == (True, convicts)


def test_a_noted_record_convicts_once_a_rank_says_that_the_gpu_is_its_own():
    driver = Driver.training()
    for rank in (0, 1):
        driver.publish(rank, gpu="")
    driver.do("on_lines", [XID_79])
    driver.wait(1)
    assert not driver.faults()
    driver.publish(0, gpu=driver.gpu)
    driver.wait(2)
    assert [event.is_fatal_record for event in driver.faults()] == [True]
