"""What a diagnosis finds on a simulated host. Both harnesses obey this one model.

A host whose fault still lasts fails any test of the broken part, unless that fault `hides`. Any
other host passes. A result tells only what a real test could: never which fault it was.
"""

from firstfault.job.diagnosis import Test, TestKind, TestResult
from firstfault.sim import faults
from firstfault.sim.physical.physics import Physics

TEST_S = 0.2

BREAKS: dict[str, TestKind] = {
    "gpu_fatal": "compute",
    "gpu_hang": "compute",
    "straggler": "compute",
    "wrong_numbers": "compute",
    "collective_mismatch": "local",
    "nic_down": "peer",
    "switch_down": "peer",
}
_DETAILS: dict[TestKind, str] = {
    "compute": "a GPU did not give the right product in time",
    "local": "a sum within the host did not end",
    "peer": "the transfer failed",
}


def result_of(test: Test, host: str, physics: Physics) -> TestResult:
    if test.kind == "site":
        return TestResult(test, "skipped", "agent.diagnosis names no command")
    ends = {host, test.peer} - {""}
    fails = any(
        BREAKS.get(fault.kind) == test.kind
        or (isinstance(fault, faults.PathBlackhole) and {host, test.peer} <= set(targets))
        for end in ends
        for fault, targets in physics.lasting(end)
        if not (fault.hides or (isinstance(fault, faults.WrongNumbers) and fault.once))
    )
    if fails or not all(map(physics.kernel_runs, ends)):
        return TestResult(test, "failed", _DETAILS[test.kind])
    return TestResult(test, "passed")
