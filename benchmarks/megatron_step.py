"""Times a healthy step of Megatron-Core on the CPU, beside Megatron's own data parallelism.

    python benchmarks/megatron_step.py [--size large] [--threads 6]

Each rank trains a GPT with the distributed optimizer and clipping. Megatron shards that over all
its ranks, and firstfault within each replica of one. Sizes and method are those of frameworks.py.
"""

import os
import runpy
from pathlib import Path

from frameworks import BATCHES, LENGTH, SIZES, Record, common_parser, take_turns, tokens


def train(options):
    runpy.run_path(str(Path(__file__).parents[1] / "tests/integrations/megatron_on_cpu.py"))
    import torch
    from megatron.core import distributed, optimizer, parallel_state, tensor_parallel, transformer
    from megatron.core.models.gpt import GPTModel, gpt_layer_specs
    from megatron.core.pipeline_parallel import get_forward_backward_func

    import firstfault.torch
    from firstfault.integrations import megatron

    if options.elastic:
        job = firstfault.torch.join("out")
    else:
        torch.distributed.init_process_group()
    size, rows = SIZES[options.size], options.sequences
    torch.manual_seed(0)
    parallel_state.initialize_model_parallel()
    tensor_parallel.model_parallel_cuda_manual_seed(0)
    config = transformer.TransformerConfig(
        num_layers=size.layers, hidden_size=size.width, num_attention_heads=size.heads,
        hidden_dropout=0.0, attention_dropout=0.0, use_cpu_initialization=True,
        finalize_model_grads_func=distributed.finalize_model_grads,
    )  # fmt: skip
    layer = gpt_layer_specs.get_gpt_layer_local_spec()
    model = GPTModel(config, layer, size.words, LENGTH, share_embeddings_and_output_weights=True)
    wrapping = distributed.DistributedDataParallelConfig(use_distributed_optimizer=True)
    model = distributed.DistributedDataParallel(config, wrapping, model)
    settings = optimizer.OptimizerConfig(lr=1e-4, use_distributed_optimizer=True)
    adam = optimizer.get_megatron_optimizer(settings, [model])
    sizes, record = {"micro_batch_size": rows, "seq_length": LENGTH}, Record(model)

    def read(number):
        return tokens(options, rows, number)

    def forward_step(data, model):
        words, places = next(data), torch.arange(LENGTH).expand(rows, -1)
        return model(words, places, None, labels=words), lambda losses: (losses.mean(), {})

    def plainly():
        data = map(read, range(int(os.environ["RANK"]), 1 << 40, options.ranks))
        for _ in range(options.steps):
            model.zero_grad_buffer()
            adam.zero_grad()
            get_forward_backward_func()(
                forward_step_func=forward_step, data_iterator=data, model=model,
                num_microbatches=BATCHES, **sizes,
            )  # fmt: skip
            yield adam.step()

    def elastically():
        whole = {"global_batch_size": options.ranks * BATCHES * rows}
        return megatron.train(
            job, model, adam, None, forward_step, read, steps=options.steps, **sizes | whole
        )

    for _ in elastically() if options.elastic else plainly():
        record.stepped()
    record.save()


if __name__ == "__main__":
    (train if "RANK" in os.environ else take_turns)(common_parser().parse_args())
