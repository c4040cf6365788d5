"""A GPT of GPT-2's shape, for the benchmarks of a healthy step."""

import torch
from torch import nn

# Layers, width and vocabulary, by the number of parameters.
SIZES = {"3m": (4, 192, 8192), "82m": (6, 768, 50304), "1.3b": (24, 2048, 50304)}
CONTEXT, HEAD_WIDTH, TOKENS = 1024, 64, 256  # the last are one replica's batch


class GPT(nn.Module):
    def __init__(self, size):
        super().__init__()
        layers, width, words = SIZES[size]
        self.words, self.places = nn.Embedding(words, width), nn.Embedding(CONTEXT, width)
        shape = width, width // HEAD_WIDTH, 4 * width, 0.0, "gelu"
        self.blocks = nn.ModuleList(
            nn.TransformerEncoderLayer(*shape, batch_first=True, norm_first=True)
            for _ in range(layers)
        )
        self.norm = nn.LayerNorm(width)
        for each in self.words, self.places:
            nn.init.normal_(each.weight, std=0.02)

    def random_tokens(self):
        return torch.randint(self.words.num_embeddings, (1, TOKENS + 1))

    def forward(self, tokens):
        x = self.words(tokens[:, :-1]) + self.places.weight[:TOKENS]
        mask = nn.Transformer.generate_square_subsequent_mask(TOKENS)
        for block in self.blocks:
            x = block(x, mask, is_causal=True)
        scores = nn.functional.linear(self.norm(x), self.words.weight)
        return nn.functional.cross_entropy(scores[0], tokens[0, 1:])
