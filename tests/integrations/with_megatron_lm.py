"""Megatron-LM's `pretrain`: with_megatron_lm.py [ddp] [CUE]... [--ARGUMENT]...

If MEGATRON_LM names a checkout, this runs its own pretrain_gpt.py, on Megatron's mock data. No
package has that script, so otherwise it is the short one below, with ragged labels.
"""

# ruff: noqa: E402
import os
import sys
import warnings
from pathlib import Path

warnings.filterwarnings("ignore", module="megatron")
if CHECKOUT := os.environ.get("MEGATRON_LM"):
    sys.path.insert(0, CHECKOUT)

import megatron_on_cpu  # noqa: F401
import torch
from cues import cue, dawdle, has
from megatron.core.enums import ModelType
from megatron.core.models.gpt import GPTModel
from megatron.training import get_args, initialize, pretrain, training

from firstfault.integrations.megatron.lm import make_elastic


class Counting(torch.utils.data.Dataset):
    def __init__(self, length, seed):
        self.length, self.seed = length, seed

    def __len__(self):
        return self.length

    def __getitem__(self, index):
        args, draw = get_args(), torch.Generator().manual_seed(3 * index + self.seed)
        start, end = (torch.randint(args.seq_length, (), generator=draw) for _ in range(2))
        places = torch.arange(args.seq_length + 1)
        return (3 * start + places) % args.vocab_size, places[:-1] <= end


def datasets(lengths, vp_stage=None):
    return [Counting(length, seed) for seed, length in enumerate(lengths)]


def forward_step(data, model):
    tokens, mask = next(data)

    def loss_of(losses):
        total, count = (losses * mask).sum(), mask.sum().int()
        return total, count, {"lm loss": torch.stack([total.detach(), count])}

    places = torch.arange(mask.shape[1]).expand_as(mask)
    return model(tokens[:, :-1], places, None, labels=tokens[:, 1:]), loss_of


def pretrain_briefly():
    from megatron.training import argument_utils, arguments

    args, datasets.is_distributed = arguments.parse_and_validate_args(), True
    model = argument_utils.gpt_config_from_args(args)
    whole = argument_utils.pretrain_cfg_container_from_args(args, model)
    pretrain(whole, datasets, ModelType.encoder_or_decoder, forward_step)


def with_cues():
    def forward(model, *arguments, plain=GPTModel.forward, **options):
        cue("pass" if model.training else "eval", get_args().curr_iteration)
        return plain(model, *arguments, **options)

    def save(iteration, *arguments, plain=training.save_checkpoint, **options):
        plain(iteration, *arguments, **options)
        cue("save", iteration)

    def callbacks(*arguments, plain=training.post_training_step_callbacks):
        cue("after", get_args().curr_iteration + 1)
        dawdle(2)
        return plain(*arguments)

    GPTModel.forward, training.save_checkpoint = forward, save
    training.post_training_step_callbacks = callbacks


if __name__ == "__main__":
    del __file__  # or the process that Megatron spawns for its saves would import all this again
    os.environ["CUDA_DEVICE_MAX_CONNECTIONS"] = "1"
    initialize._compile_dependencies = int  # which needs CUDA's compiler
    sys.argv[1:] = [each for each in sys.argv[1:] if each != "ddp" and each.count(":") != 3]
    if not has("ddp"):
        with_cues()
        make_elastic(checkpoint_steps=5)
    if CHECKOUT:
        script = Path(CHECKOUT, "pretrain_gpt.py")
        exec(compile(script.read_text(), script, "exec"), {"__name__": "__main__"})
    else:
        pretrain_briefly()
