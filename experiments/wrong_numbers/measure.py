"""How often the screen holds a sound step, and what it and a comparison catch.

    python measure.py bytes REPLICAS STEPS SEED [ODD_SHARE]
    python measure.py distilgpt2 REPLICAS STEPS SEED [ODD_SHARE]     needs transformers

It trains on the source of Python's standard library, with the replicas taking turns in one process.
An odd batch is one token repeated, random tokens, or has only a few tokens that count.
With FUSED=1 it measures by the fused kernel, and not by plain operators.
"""

import math
import os
import sys
import sysconfig
from pathlib import Path

import numpy as np
import torch
from torch import nn

from firstfault.rank.numbers import screen
from firstfault.rank.numbers.measures import distances
from firstfault.torch.checks.self_test import prove_kernels
from firstfault.torch.checks.sketches import measure

ROWS, LENGTH = 4, 32


class ByteModel(nn.Module):
    def __init__(self, width=48):
        super().__init__()
        self.tokens, self.places = nn.Embedding(256, width), nn.Embedding(LENGTH, width)
        layer = nn.TransformerEncoderLayer(width, 4, 4 * width, batch_first=True, norm_first=True)
        self.layers = nn.TransformerEncoder(layer, 2, nn.LayerNorm(width), False)
        self.head = nn.Linear(width, 256)
        self.mask = nn.Transformer.generate_square_subsequent_mask(LENGTH)

    def forward(self, tokens):
        return self.head(self.layers(self.tokens(tokens) + self.places.weight, self.mask))


def load(name):
    """The model, a function for its logits, the text's tokens, and a learning rate."""
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    text = b"".join(each.read_bytes() for each in files)
    if name == "bytes":
        return (model := ByteModel()), model, np.frombuffer(text, np.uint8), 3e-3
    from transformers import AutoModelForCausalLM, AutoTokenizer

    model = AutoModelForCausalLM.from_pretrained("distilbert/distilgpt2").train()
    tokens = AutoTokenizer.from_pretrained("distilbert/distilgpt2")(text[:2_000_000].decode())
    return model, lambda x: model(x).logits, np.array(tokens["input_ids"]), 5e-5


def batch(tokens, draw, odd_share):
    rows = tokens[draw.integers(len(tokens) - LENGTH - 1, size=(ROWS, 1)) + np.arange(LENGTH + 1)]
    kind = draw.integers(3) if draw.random() < odd_share else None
    if kind == 0:
        rows[:] = rows[0, 0]
    elif kind == 1:
        rows = draw.integers(tokens.max() + 1, size=rows.shape)
    rows = torch.from_numpy(rows.astype(np.int64))
    targets = rows[:, 1:].flatten().clone()
    if kind == 2:
        targets[draw.permutation(len(targets))[draw.integers(1, 5) :]] = -100
    return rows[:, :-1], targets


def spoiled(gradients, draw, size):
    """With an error of this share of the norm: everywhere, in one tensor or in one element."""
    norm, where = measure(gradients).norm, draw.integers(3)
    one = draw.integers(len(gradients))
    errors = [torch.zeros_like(each) for each in gradients]
    for each in errors if where == 0 else errors[one : one + 1]:
        each.normal_() if where < 2 else each.view(-1)[draw.integers(each.numel())].fill_(1)
    scale = size * norm / math.sqrt(sum(float(each.square().sum()) for each in errors))
    return measure([each + error * scale for each, error in zip(gradients, errors, strict=True)])


def train(name, replicas, steps, seed, odd_share):
    """Yields each step's measures, and those of the last replica's gradient with two errors."""
    torch.manual_seed(seed)
    (model, logits, tokens, rate), draw = load(name), np.random.default_rng(seed)
    weights = list(model.parameters())
    optimizer = torch.optim.AdamW(weights, rate, betas=(0.9, 0.95))
    for step in range(steps):
        optimizer.param_groups[0]["lr"] = rate * min(1, (step + 1) / 40)
        sums, measures = [torch.zeros_like(each) for each in weights], []
        for _ in range(replicas):
            inputs, targets = batch(tokens, draw, odd_share)
            loss = nn.functional.cross_entropy(logits(inputs).flatten(0, 1), targets)
            gradients = torch.autograd.grad(loss, weights)
            measures.append(measure(gradients))
            torch._foreach_add_(sums, gradients, alpha=1 / replicas)
        yield measures, spoiled(gradients, draw, 10), spoiled(gradients, draw, 0.05)
        for weight, total in zip(weights, sums, strict=True):
            weight.grad = total
        nn.utils.clip_grad_norm_(weights, 1.0)
        optimizer.step()


def held(norms, peaks):
    """The steps that are held, and the screen's history before each."""
    history, steps, histories = screen.History(), [], []
    for step, each in enumerate(zip(norms, peaks, strict=True)):
        histories.append(history)
        screened = screen.screen(*each, history)
        steps += [step] * bool(flagged := screened.flagged(history, step))
        history = screen.remember(history, screened, step, flagged)
    return steps, histories


def report(norms, peaks, spikes, quiet):
    steps, replicas, tensors = norms.shape
    alarms, histories = held(norms, peaks)
    print(f"{replicas} replicas: {len(alarms)} of {steps} steps held: {alarms[:20]}")
    for pooled in (2, 8, 1024):  # the same gradients, dealt into steps of other sizes
        count = steps * replicas // pooled
        dealt = [
            a.reshape(-1, tensors)[: count * pooled].reshape(count, pooled, tensors)
            for a in (norms, peaks)
        ]
        print(f"as {pooled} replicas: {len(held(*dealt)[0])} of {count} steps held")
    caught = 0
    for step, (spike, history) in enumerate(zip(spikes, histories, strict=True)):
        rows = np.vstack([norms[step, :-1], spike[0]]), np.vstack([peaks[step, :-1], spike[1]])
        caught += replicas - 1 in screen.screen(*rows, history).flagged(history, step)
    print(f"errors of 10 times the norm: {caught} of {steps} flagged")
    print(f"errors of 5% of the norm: the worst tensor is at least {min(quiet):.3f} apart")


def main(name, replicas, steps, seed, odd_share="0"):
    torch.set_num_threads(1)
    if os.environ.get("FUSED") and (why := prove_kernels(torch.device("cpu"), torch.float32)):
        sys.exit(why)
    norms, peaks, spikes, quiet = [], [], [], []
    for measures, spike, small in train(
        name, int(replicas), int(steps), int(seed), float(odd_share)
    ):
        norms.append([each.norms for each in measures])
        peaks.append([each.peaks for each in measures])
        spikes.append(spike[:2])
        quiet.append(distances(small, measures[-1]).max())
    found = [np.array(each, float) for each in (norms, peaks, spikes, quiet)]
    np.savez(f"{name}-{replicas}-{seed}-{odd_share}.npz", *found)
    report(*found)


if __name__ == "__main__":
    main(*sys.argv[1:])
