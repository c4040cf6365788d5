"""Megatron-Core's GPT, with ragged labels: with_megatron.py [ddp] [SETTING[=NUMBER]]... [CUE]...

With `ddp` it is Megatron's own step under torchrun. Each rank saves its state and its log.
"""

# ruff: noqa: E402
import json
import os
import sys
import warnings
from collections import Counter, defaultdict
from pathlib import Path

warnings.filterwarnings("ignore", module="megatron")

import megatron_on_cpu  # noqa: F401
import torch
import torch.distributed as dist
from cues import ACTS, cue, dawdle, has
from megatron.core import dist_checkpointing, parallel_state
from megatron.core.distributed import (
    DistributedDataParallel,
    DistributedDataParallelConfig,
    finalize_model_grads,
)
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.optimizer_param_scheduler import OptimizerParamScheduler
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.tensor_parallel import model_parallel_cuda_manual_seed
from megatron.core.transformer import TransformerConfig
from megatron.core.transformer.module import Float16Module
from waits import wait_for

import firstfault.torch
from firstfault.integrations.megatron import train

GLOBAL, LENGTH, WORDS = 16, 16, 64
NUMBERS = dict(each.split("=") for each in sys.argv[1:] if "=" in each)
TP, PP, CHUNKS = (int(NUMBERS.get(name, 1)) for name in ("tp", "pp", "chunks"))
STEPS, MICRO = int(NUMBERS.get("steps", 24)), int(NUMBERS.get("micro", 2))
work = defaultdict(Counter)  # by step


def build():
    virtual = CHUNKS if CHUNKS > 1 else None
    parallel_state.initialize_model_parallel(TP, PP, virtual)
    model_parallel_cuda_manual_seed(1 + parallel_state.get_pipeline_model_parallel_rank())
    dtype = torch.bfloat16 if has("bf16") else torch.float32
    precision = {"bf16": has("bf16"), "params_dtype": dtype}
    config = TransformerConfig(
        num_layers=2 * CHUNKS, hidden_size=32, num_attention_heads=4, use_cpu_initialization=True,
        tensor_model_parallel_size=TP, pipeline_model_parallel_size=PP, pipeline_dtype=dtype,
        virtual_pipeline_model_parallel_size=virtual,
        batch_p2p_comm=not virtual, overlap_p2p_comm=bool(virtual),  # as two such stages need
        hidden_dropout=0.1 * has("dropout"), attention_dropout=0.1 * has("dropout"),
        calculate_per_token_loss=has("per-token"), **precision,
    )  # fmt: skip
    wrapping = DistributedDataParallelConfig(
        use_distributed_optimizer=has("sharded"), grad_reduce_in_fp32=True,
        overlap_grad_reduce=has("overlap"), overlap_param_gather=has("overlap"),
    )  # fmt: skip
    chunks = []
    for chunk in range(CHUNKS) if virtual else [None]:
        model = GPTModel(
            config, get_gpt_layer_local_spec(), WORDS, LENGTH, vp_stage=chunk,
            pre_process=parallel_state.is_pipeline_first_stage(False, chunk),
            post_process=parallel_state.is_pipeline_last_stage(False, chunk),
            share_embeddings_and_output_weights=True,
        ).cuda()  # fmt: skip
        model = model if dtype == torch.float32 else Float16Module(config, model)
        chunks.append(DistributedDataParallel(config, wrapping, model))
    settings = OptimizerConfig(
        lr=3e-3, min_lr=1e-4, adam_eps=1e-4, clip_grad=0.5, use_distributed_optimizer=has("sharded"),
        **precision,
    )  # fmt: skip
    optimizer = get_megatron_optimizer(settings, chunks)
    scheduler = OptimizerParamScheduler(
        optimizer, 1e-4, 3e-3, 1e-4, 3 * GLOBAL, 24 * GLOBAL, "cosine", 0.0, 0.1, 24 * GLOBAL,
        "linear",
    )  # fmt: skip
    return config, chunks, optimizer, scheduler


def ramp(samples):
    return GLOBAL // 2 if samples < 3 * GLOBAL else GLOBAL


def read(number):
    draw = torch.Generator().manual_seed(number)
    tokens = (torch.randint(WORDS, (MICRO, 1), generator=draw) + torch.arange(LENGTH + 1)) % WORDS
    mask = torch.arange(LENGTH) <= torch.randint(LENGTH, (MICRO, 1), generator=draw)
    return tokens.cuda(), mask.cuda()


def forward_step(data, model):
    tokens, mask = next(data)
    if not has("ddp"):
        cue("pass", job.step)
        work[job.step]["passes"] += 1
        assert bool(model.remove_forward_pre_hook_handles) == has("overlap")  # which gather

    def loss_of(losses):
        total, count = (losses * mask).sum(), mask.sum().int()
        return total, count, {"loss": torch.stack([total.detach(), count])}

    places = torch.arange(LENGTH).cuda().expand(MICRO, -1)
    return model(tokens[:, :-1], places, None, labels=tokens[:, 1:]), loss_of


def await_grant():
    """Until this replica has agreed to take its part of a lost share within its round."""
    wait_for(lambda: job._runtime.driver._script.room.members)


def end_round(*arguments, **options):
    work[job.step]["rounds"] += 1
    finalize_model_grads(*arguments, **options)


def plainly():
    config.finalize_model_grads_func = finalize_model_grads
    config.grad_scale_func = optimizer.scale_loss
    if has("overlap"):
        config.no_sync_func = [each.no_sync for each in chunks] if CHUNKS > 1 else chunks[0].no_sync
    group, samples = parallel_state.get_data_parallel_group(), start["first_sample"]
    for step in range(start["first_step"], STEPS):
        size = ramp(samples)
        numbers = range(samples // MICRO + group.rank(), (samples + size) // MICRO, group.size())
        samples += size
        for chunk in chunks:
            chunk.zero_grad_buffer()
        optimizer.zero_grad()
        reports = get_forward_backward_func()(
            forward_step_func=forward_step, data_iterator=[map(read, numbers) for _ in chunks],
            model=chunks, num_microbatches=len(numbers), seq_length=LENGTH, micro_batch_size=MICRO,
        )  # fmt: skip
        _, norm, _ = optimizer.step()
        scheduler.step(size)
        total = sum((each["loss"] for each in reports), torch.zeros(2).cuda())
        dist.all_reduce(total, group=group)
        yield step + 1, (float(total[0] / total[1]) if reports else None, norm, samples)
    for chunk in chunks if has("overlap") else ():
        chunk.disable_forward_pre_hook()


def elastically():
    config.finalize_model_grads_func, ACTS["grant"] = end_round, await_grant
    sizes = {"global_batch_size": ramp, "micro_batch_size": MICRO, "seq_length": LENGTH}
    for result in train(
        job, chunks, optimizer, scheduler, forward_step, read, steps=STEPS, **sizes, **start
    ):
        yield result.step, (result.losses.get("loss"), result.grad_norm, result.samples)
        assert not any(each.grad_data.any() for chunk in chunks for each in chunk.buffers)
        cue("after", result.step)
        if has(f"break={result.step}"):
            return
        dawdle(2)


def sharded_state(is_loading):
    state = {f"model{at}": each.module.sharded_state_dict() for at, each in enumerate(chunks)}
    form = {"distrib_optim_sharding_type": "fully_reshardable"}
    state["optimizer"] = optimizer.sharded_state_dict(state, is_loading, metadata=form)
    return state | {"scheduler": scheduler.state_dict(), "step": STEPS}


def load(folder):
    state = dist_checkpointing.load(sharded_state(is_loading=True), folder)
    for at, chunk in enumerate(chunks):
        chunk.module.load_state_dict(state[f"model{at}"])
    optimizer.load_state_dict(state["optimizer"])
    scheduler.load_state_dict(state["scheduler"])
    return {"first_step": state["step"], "first_sample": scheduler.num_steps}


if __name__ == "__main__":
    del __file__  # or the process that Megatron spawns for its saves would import all this again
    if has("ddp"):
        dist.init_process_group()
    else:
        job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    config, chunks, optimizer, scheduler = build()
    start = load(NUMBERS["load"]) if "load" in NUMBERS else {"first_step": 0, "first_sample": 0}
    log = dict(plainly() if has("ddp") else elastically())
    if "save" in NUMBERS and (has("ddp") or job.leads):
        os.makedirs(NUMBERS["save"], exist_ok=True)
        dist_checkpointing.save(sharded_state(is_loading=False), NUMBERS["save"])
    state = {
        "weights": [chunk.module.state_dict() for chunk in chunks],
        "adam": [each.optimizer.state_dict()["state"] for each in optimizer.chained_optimizers],
        "main": [p.detach() for group in optimizer.param_groups for p in group["params"]],
        "rates": [(group["lr"], group["weight_decay"]) for group in optimizer.param_groups],
        "samples": scheduler.num_steps,
    }
    torch.save((state, log), f"end-{os.environ['RANK']}")
    Path(f"work-{os.environ['RANK']}").write_text(json.dumps(work))
