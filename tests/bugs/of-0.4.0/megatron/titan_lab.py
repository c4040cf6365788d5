"""Runs titan_job.py. It needs torchtitan 0.2.2 where Python finds it."""

import json
import os
import random
import subprocess
import sys
import tempfile
from importlib.util import find_spec
from pathlib import Path

from lab import HERE, REPO, Run, end

USUAL = """
    --training.seq-len=16 --training.local-batch-size=2 --training.mixed-precision-param=float32
    --training.max-norm=0.5 --optimizer.lr=1e-3 --optimizer.eps=1e-4 --lr-scheduler.warmup-steps=3
    --metrics.log-freq=1
"""


def scratch():
    if not find_spec("torchtitan"):
        end(2, "set-up: needs torchtitan 0.2.2")
    from tokenizers import Tokenizer, models, pre_tokenizers

    folder = Path(os.environ.get("KEEP") or tempfile.mkdtemp(prefix="titan-"))
    words = [f"w{number}" for number in range(256)]
    tokenizer = Tokenizer(models.WordLevel({word: n for n, word in enumerate(words)}, words[0]))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.save(str(folder / "tokenizer.json"))
    (folder / "data").mkdir()
    for name in "train", "validation":
        texts = (
            {"text": " ".join(random.Random(f"{name}{n}").choices(words, k=50))} for n in range(400)
        )
        (folder / f"data/{name}.jsonl").write_text("\n".join(map(json.dumps, texts)))
    os.environ.update(HF_HOME=str(folder / "cache"), HF_HUB_OFFLINE="1")
    return folder


class Titan(Run):
    def __init__(self, folder, options, shape=None, ranks=2, **settings):
        """With no `shape` it is plain torchtitan under torchrun."""
        folder.mkdir(exist_ok=True)
        self.folder, self.log = folder, folder / f"said-{len(list(folder.glob('said-*')))}"
        self.env = os.environ | settings | {"OMP_NUM_THREADS": "1", "XDG_CONFIG_HOME": str(folder)}
        if shape:
            command = [
                "firstfault",
                "run",
                "--elastic",
                *shape.split(),
                HERE / "titan_job.py",
                "elastic",
            ]
        else:
            command = [
                sys.executable,
                "-m",
                "torch.distributed.run",
                "--standalone",
                "--local-addr=127.0.0.1",
            ]
            command += [
                f"--nproc-per-node={ranks}",
                REPO / "tests/integrations/reference.py",
                HERE / "titan_job.py",
                "plain",
            ]
        command += [
            f"--model.hf-assets-path={folder.parent}",
            f"--training.dataset-path={folder.parent}/data",
        ]
        with self.log.open("w") as out:
            self.process = subprocess.Popen(
                [*command, *(USUAL + options).split()],
                cwd=folder,
                env=self.env,
                stdout=out,
                stderr=out,
            )

    def weights(self, rank=0):
        import torch

        return torch.load(self.folder / f"weights-{rank}")


def gap(a, b):
    return max(((a[name] - b[name]).abs().max().item(), name) for name in b)
