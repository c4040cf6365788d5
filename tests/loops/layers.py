"""The blocks of a generated model. Each maps a batch of `WIDTH` features to another."""

import torch
from torch import nn
from torch.nn.utils import parametrizations
from torch.utils.checkpoint import checkpoint

WIDTH = 8
WORDS = 11


class Block(nn.Module):
    def __init__(self, name, dtype):
        super().__init__()
        self.name, self.dtype = name, getattr(torch, dtype)
        if name in ("complex", "spectral norm", "sparse") and dtype == "bfloat16":
            self.dtype = torch.float32  # PyTorch lacks some of their kernels
        self.inner = _INNER[name]()
        if name != "complex":
            self.inner.to(self.dtype)
        if name == "channels last":
            self.inner.to(memory_format=torch.channels_last)
        if name == "frozen":
            self.inner.requires_grad_(False)

    def forward(self, x, words):
        inner, y = self.inner, x.to(self.dtype)
        with torch.autocast("cpu", enabled=torch.is_autocast_enabled("cpu") and self._autocasts):
            y = inner(y, words) if isinstance(inner, Tied | Sparse | Branch) else inner(y)
        return x + y.float().tanh()

    @property
    def _autocasts(self):
        return self.dtype == torch.float32 and self.name in ("linear", "tied", "branch", "dropout")


class Tied(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding, self.head = nn.Embedding(WORDS, WIDTH), nn.Linear(WIDTH, WORDS)
        self.head.weight = self.embedding.weight

    def forward(self, x, words):
        return self.head(x + self.embedding(words))[:, :WIDTH] / WIDTH


class Sparse(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(WORDS, WIDTH, sparse=True)

    def forward(self, x, words):
        return x * self.embedding(words)


class Branch(nn.Module):
    """Which expert has a gradient depends on the batch, and at some steps one has none."""

    def __init__(self):
        super().__init__()
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(3))

    def forward(self, x, words):
        return self.experts[int(words[0]) % 3](x)


class Unused(nn.Linear):
    def forward(self, x):
        return x


class Ballast(nn.Module):
    """Makes a copy of the state take several pieces, and long enough for a fault to meet it."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(1_500_000), requires_grad=False)

    def forward(self, x):
        return x * self.weight[-WIDTH:]


class Sequence(nn.Module):
    """Reads the features as two tokens."""

    def __init__(self, layer):
        super().__init__()
        self.layer = layer

    def forward(self, x):
        y = self.layer(x.reshape(-1, 2, WIDTH // 2))
        return (y[0] if isinstance(y, tuple) else y).flatten(1)


class Counter(nn.Module):
    """One buffer is replaced, one changes in place, and one is not saved."""

    def __init__(self):
        super().__init__()
        self.register_buffer("calls", torch.tensor(0))
        self.register_buffer("mean", torch.zeros(WIDTH))
        self.register_buffer("mask", torch.arange(WIDTH) % 3 > 0, persistent=False)

    def forward(self, x):
        if self.training:
            self.calls = self.calls + 1
            self.mean.lerp_(x.detach().mean(0), 0.2)
        return (x - self.mean.clone()) * self.mask / (1 + int(self.calls) % 3)


class Bank(nn.Module):
    """A buffer that grows, beside a running one. The pass reads both."""

    def __init__(self, persistent):
        super().__init__()
        self.register_buffer("rows", torch.zeros(0, WIDTH), persistent=persistent)
        self.register_buffer("mean", torch.zeros(WIDTH), persistent=persistent)

    def forward(self, x):
        if self.training:
            self.rows = torch.cat([self.rows, x.detach()[:1].tanh()])
            self.mean.lerp_(x.detach().mean(0), 0.2)
        return x - self.mean.clone() + self.rows.sum(0) / 50


class Transposed(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter((torch.randn(WIDTH, WIDTH) / WIDTH).t())

    def forward(self, x):
        return x @ self.weight


class Scalars(nn.Module):
    def __init__(self):
        super().__init__()
        self.gain, self.nothing = nn.Parameter(torch.rand(())), nn.Parameter(torch.zeros(0))

    def forward(self, x):
        return x * self.gain + self.nothing.sum()


class Complex(nn.Module):
    def __init__(self):
        super().__init__()
        self.filter = nn.Parameter(torch.randn(WIDTH // 2 + 1, dtype=torch.complex64))

    def forward(self, x):
        return torch.fft.irfft(torch.fft.rfft(x.float()) * self.filter)


class Recomputed(nn.Linear):
    def forward(self, x):
        return checkpoint(super().forward, x, use_reentrant=False)


class ExtraState(nn.Linear):
    notes = {"version": (1, "a"), "tags": ["x", None]}  # noqa: RUF012

    def get_extra_state(self):
        return self.notes

    def set_extra_state(self, state):
        self.notes = state


def _linear():
    return nn.Linear(WIDTH, WIDTH)


def _convolution():
    image = nn.Unflatten(1, (2, 2, 2))
    return nn.Sequential(image, nn.Conv2d(2, 2, 3, padding=1), nn.BatchNorm2d(2), nn.Flatten())


_INNER = {
    "linear": _linear,
    "batch norm": lambda: nn.Sequential(_linear(), nn.BatchNorm1d(WIDTH)),
    "layer norm": lambda: nn.LayerNorm(WIDTH),
    "convolution": _convolution,
    "channels last": _convolution,
    "ballast": Ballast,
    "tied": Tied,
    "sparse": Sparse,
    "recurrent": lambda: Sequence(nn.GRU(WIDTH // 2, WIDTH // 2, batch_first=True)),
    "attention": lambda: Sequence(nn.TransformerEncoderLayer(WIDTH // 2, 2, 8, batch_first=True)),
    "spectral norm": lambda: parametrizations.spectral_norm(_linear()),
    "weight norm": lambda: parametrizations.weight_norm(_linear()),
    "counter": Counter,
    "bank": lambda: Bank(persistent=True),
    "unsaved bank": lambda: Bank(persistent=False),
    "branch": Branch,
    "unused": lambda: Unused(WIDTH, WIDTH),
    "transposed": Transposed,
    "scalars": Scalars,
    "complex": Complex,
    "recomputed": lambda: Recomputed(WIDTH, WIDTH),
    "dropout": lambda: nn.Sequential(_linear(), nn.Dropout(0.3)),
    "frozen": _linear,
    "extra state": lambda: ExtraState(WIDTH, WIDTH),
}


class Model(nn.Module):
    def __init__(self, blocks):
        super().__init__()
        self.stem = _linear()
        self.blocks = nn.ModuleList(Block(name, dtype) for name, dtype in blocks)
        self.head = _linear()

    def forward(self, x, words):
        x = self.stem(x).float()
        for block in self.blocks:
            x = block(x, words)
        return self.head(x).float()
