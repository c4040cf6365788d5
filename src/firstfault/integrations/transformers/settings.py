"""The releases and the settings that the adapter refuses."""

from typing import Any

import transformers

from firstfault.integrations import check_hooks, check_settings, check_version

NAME = "transformers.Trainer"
_HOOKS = """
    _clip_grad_norm _evaluate _finalize_training _get_grad_norm _get_learning_rate
    _get_num_items_in_batch _get_output_dir _maybe_log_save_evaluate _prepare_for_training
    _run_epoch _save_checkpoint _save_rng_state _track_num_input_tokens set_initial_training_values
"""


def check(args: Any) -> None:
    check_version("transformers", "5.10", "6")  # 5.4 divides by the accumulation twice
    check_version("accelerate", "1.10", "2")
    check_hooks("transformers", transformers.Trainer, _HOOKS)
    check_settings(NAME, _unsupported(args))


def _unsupported(args: Any) -> dict[str, object]:
    loaders = args.accelerator_config
    return {
        "deepspeed": args.deepspeed,
        "fsdp": args.fsdp,
        "parallelism_config": args.parallelism_config,
        "auto_find_batch_size": args.auto_find_batch_size,
        "enable_jit_checkpoint": args.enable_jit_checkpoint,
        "save_on_each_node": args.save_on_each_node,
        "push_to_hub; upload the saved model afterwards": args.push_to_hub,
        "train_sampling_strategy='batch_rebalance'": (
            args.train_sampling_strategy == "batch_rebalance"
        ),
        f"optim='{args.optim.value}', which steps within the backward pass": (
            args.optim.value.endswith(("lomo", "layerwise"))
        ),
        "split_batches": loaders.split_batches,
        "dispatch_batches": loaders.dispatch_batches,
        "even_batches=False": not loaders.even_batches,
    }
