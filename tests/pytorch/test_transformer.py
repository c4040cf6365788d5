"""The example with FSDP2 and a pipeline recovers, and trains as one plain process would."""

import json
import re
from pathlib import Path

import pytest

from tests.run.conftest import needs_torch, run  # noqa: F401

pytestmark = [pytest.mark.job, needs_torch]

SCRIPT = Path(__file__).with_name("faulty_transformer.py")
STEPS = 40
ROUNDING = 1e-8  # Adam moves each weight by up to 1e-2 a step

# Ranks 2 and 3 are the second replica's stages. Each fault strikes the replica's next life.
FAULTS = {
    kind: [f"{kind}:passes:3:0:3", f"{kind}:copy:2:1:0", f"{kind}:reduction:3:2:0"]
    for kind in ("kill", "stop", "hang")
}


def train(run, folder, faults, shards=1):  # noqa: F811
    shape = (
        "--local-hosts=4",
        "--spares=4",
        "--pp=2",
        f"--tp={shards}",
        f"--nproc-per-node={shards}",
    )
    job = run("--elastic", *shape, "--collective-timeout=8", SCRIPT, folder, STEPS, *faults)
    assert job.wait() == 0
    said = map(json.loads, re.findall(r"ended: (\{.*\})", job.output))
    ends, size = sorted(said, key=lambda end: end["rank"]), 2 * shards
    survivors, replaced = ends[:size], ends[size:]
    assert [end["digest"] for end in survivors] == [end["digest"] for end in replaced]
    assert all(end["step"] == STEPS and end["off_by"] < ROUNDING for end in ends)
    assert all(end["last_members"] == 2 for end in ends)
    assert [(end["generation"], end["most_passes"]) for end in survivors] == [(0, 1)] * size
    assert [end["generation"] for end in replaced] == [len(faults)] * size
    assert not re.search(r"Verdict: \w+ node[01]", job.output)
    return ends


@pytest.mark.parametrize("faults", FAULTS)
def test_a_pipeline_recovers_in_a_pass_a_rejoin_and_a_reduction(run, tmp_path, faults):  # noqa: F811
    train(run, tmp_path / "checkpoints", FAULTS[faults])


def test_a_replica_whose_stages_are_sharded_comes_back(run, tmp_path):  # noqa: F811
    train(run, tmp_path / "checkpoints", ["kill:passes:5:0:3"], shards=2)
