"""The recipe for torchtitan, with the real package. Its oracle is torchtitan's own HSDP."""

import json
import random
import re
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.run.conftest import PATIENCE_S, run  # noqa: F401

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not find_spec("torchtitan"), reason="needs torchtitan 0.2.2"),
]

SCRIPT = Path(__file__).with_name("faulty_titan.py")
STEPS = 24
ROUNDING = 2e-5  # Adam moves each weight by up to 1e-3 a step


@pytest.fixture
def options(tmp_path, monkeypatch):
    """Two shards to a replica, and two passes to a step, on made-up words."""
    from tokenizers import Tokenizer, models, pre_tokenizers

    words = [f"w{number}" for number in range(256)]
    tokenizer = Tokenizer(models.WordLevel({word: n for n, word in enumerate(words)}, words[0]))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "data").mkdir()
    texts = ({"text": " ".join(random.Random(seed).choices(words, k=50))} for seed in range(400))
    (tmp_path / "data/train.jsonl").write_text("\n".join(map(json.dumps, texts)))
    monkeypatch.setenv("HF_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")

    def options(name, replicas=1):
        (tmp_path / name).mkdir()
        given = {
            "job.dump-folder": tmp_path / name,
            "model.hf-assets-path": tmp_path,
            "training.dataset-path": tmp_path / "data",
            "training.steps": STEPS,
            "training.seq-len": 16,
            "training.local-batch-size": 2,
            "training.global-batch-size": 8 * replicas,
            "training.mixed-precision-param": "float32",
            "training.max-norm": 0.5,
            "optimizer.lr": 1e-3,
            "optimizer.eps": 1e-4,
            "lr-scheduler.warmup-steps": 3,
            "parallelism.data-parallel-replicate-degree": replicas,
            "debug.seed": 1,
        }
        return [f"--{key}={value}" for key, value in given.items()]

    return options


def train(run, mode, options):  # noqa: F811
    flags = "--local-hosts=2", "--spares=1", "--nproc-per-node=2", "--tp=2"
    job = run("--elastic", *flags, SCRIPT, mode, *options(mode))
    assert job.wait() == 0
    return job


def batches(job, rank):
    return re.findall(rf"rank {rank} trained on (\[.*?\])", job.output)


def test_it_trains_as_torchtitan_does_and_survives_a_kill(run, options, tmp_path):  # noqa: F811
    import torch

    healthy = train(run, "healthy", options)
    killed = train(run, "kill", options)

    digests = re.findall(rf"replica (\d) has digest (\w+) at step {STEPS}", killed.output)
    by_replica = [sorted(digest for who, digest in digests if who == each) for each in "01"]
    assert by_replica[0] == by_replica[1] and len(set(by_replica[0])) == 2
    assert [verdict.split()[3] for verdict in killed.told("Verdict")] == ["node1:"]
    assert batches(killed, 0) == batches(healthy, 0) and len(batches(killed, 0)) == STEPS
    swapped = batches(killed, 2)  # two steps before the kill, and the rest after it
    assert swapped == batches(healthy, 2)[: len(swapped)] and len(swapped) > 4

    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=4"]
    subprocess.run(
        [*torchrun, SCRIPT, "plain", *options("plain", 2)], check=True, timeout=PATIENCE_S
    )
    ours, theirs = (torch.load(tmp_path / name / "weights-0") for name in ("healthy", "plain"))
    assert max((a - b).abs().max().item() for a, b in zip(ours, theirs, strict=True)) < ROUNDING


def test_a_routers_bias_moves_by_the_tokens_of_every_replica(run, options, tmp_path):  # noqa: F811
    import torch

    experts = "--model.name=deepseek_v3", "--training.steps=10"
    flags = "--elastic", "--local-hosts=2", "--nproc-per-node=2", "--tp=2"
    assert run(*flags, SCRIPT, "healthy", *options("healthy"), *experts).wait() == 0
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=4"]
    subprocess.run(
        [*torchrun, SCRIPT, "plain", *options("plain", 2), *experts], check=True, timeout=PATIENCE_S
    )
    ours, theirs = (torch.load(tmp_path / name / "weights-0") for name in ("healthy", "plain"))
    assert theirs[-1].any()
    torch.testing.assert_close(ours, theirs, rtol=0, atol=ROUNDING)


def test_torchtitans_own_checkpoints_are_refused_by_name(run, options):  # noqa: F811
    given = *options("own"), "--checkpoint.enable"
    job = run("--elastic", "--local-hosts=1", SCRIPT, "healthy", *given)
    assert job.wait() == 1 and "checkpoint.enable" in job.told("the job has failed")[0]
