"""Trains a small model of the next byte in Python's own manual, with Lightning.

firstfault run --elastic --local-hosts 3 --spares 1 examples/with_lightning.py OUTPUT
"""

import sys
from pydoc_data.topics import topics

import lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

from firstfault.integrations.lightning import Strategy

CONTEXT = 16


class NextByte(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        hidden = nn.Linear(CONTEXT * 32, 512), nn.GELU(), nn.Dropout(0.1)
        self.layers = nn.Sequential(
            nn.Embedding(256, 32), nn.Flatten(), *hidden, nn.Linear(512, 256)
        )

    def forward(self, rows):
        return nn.functional.cross_entropy(self.layers(rows[:, :-1]), rows[:, -1])

    def training_step(self, rows):
        self.log("loss", loss := self(rows), prog_bar=True, sync_dist=True)
        return loss

    def validation_step(self, rows):
        self.log("held_out", self(rows), prog_bar=True, sync_dist=True)

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


lightning.seed_everything(0)
rows = torch.tensor(list("\n".join(topics.values()).encode())).unfold(0, CONTEXT + 1, 1)
trainer = lightning.Trainer(
    strategy=Strategy(),  # the one changed line
    default_root_dir=sys.argv[1],
    max_epochs=2,
)
trainer.fit(NextByte(), DataLoader(rows[4096:], 256, shuffle=True), DataLoader(rows[:4096], 256))
