import pytest

from firstfault.evidence.logs.classify import classify

ECC = "uncorrectable ECC error encountered"


@pytest.mark.parametrize(
    "line",
    [
        f"[rank2]: text='my log says: {ECC}' label=1",
        f'input_text="RuntimeError: CUDA error: {ECC}"',
        "sample: 'it's odd, NVRM: Xid (PCI:0000:3b:00): 79, GPU has fallen off the bus.'",
        "INFO decoded 'why do I get CUDA out of memory'",
        "predictions=['GPU has fallen off the bus']",
    ],
)
def test_data_that_quotes_an_error_is_none(line):
    assert classify(line).role == "benign"


@pytest.mark.parametrize(
    "line",
    [
        f"text='hello' failed: CUDA error: {ECC}",
        f'level=error msg="CUDA error: {ECC}"',
        f'level=error context="CUDA error: {ECC}"',
        f"h:1:2 [0] NCCL WARN Cuda failure '{ECC}'",
    ],
)
def test_an_error_beside_data_or_in_quotes_of_its_own_still_counts(line):
    assert classify(line).kind == "ecc_uncorrectable"


@pytest.mark.parametrize(("value", "role"), [(79, "hardware"), (0, "benign")])
def test_a_gauge_is_read_by_its_value_whatever_its_labels_quote(value, role):
    labels = 'gpu="0",Hostname="h1",err_code="79",err_msg="GPU has fallen off the bus"'
    reading = classify(f"DCGM_FI_DEV_XID_ERRORS{{{labels}}} {value}")
    assert (reading.role, reading.fields.get("gauge")) == (role, 1)
