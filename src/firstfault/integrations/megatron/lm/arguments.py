"""Refuses the arguments of Megatron-LM's loop that cannot be honoured, and mends its defaults."""

import argparse
from typing import Any

from megatron.core import package_info

from firstfault.integrations import check_settings
from firstfault.torch import RefusalError

_REFUSED = {
    "`firstfault stop` ends a job, with a checkpoint": (
        "exit_duration_in_mins exit_interval exit_signal_handler exit_signal_handler_for_training "
        "phase_transition_iterations"
    ),
    "firstfault restarts ranks, and checks their numbers": (
        "adlr_autoresume enable_ft_package error_injection_rate inprocess_restart"
    ),
    "firstfault's own checkpoints are the quick and frequent ones": (
        "async_save non_persistent_ckpt_type non_persistent_save_interval"
    ),
    "every replica would write or serve the same thing": (
        "dataloader_save log_progress log_straggler moe_routing_trace_path profile "
        "record_memory_history run_workload_inspector_server save_activations_interval "
        "save_dgrads_interval save_params_interval save_tokens_per_expert_interval "
        "save_wgrads_interval wandb_project"
    ),
    "it would log one replica's share as the whole job's": (
        "dsa_indexer_loss_coeff log_energy log_max_attention_logit mtp_num_layers"
    ),
    "each step and each evaluation reads the next samples in order": (
        "decrease_batch_size_if_needed full_validation iterations_to_skip multiple_validation_sets"
    ),
    "that is no pretraining; run it under torchrun": (
        "ckpt_convert_format fake_process_group lazy_mpu_init moe_use_upcycling perform_rl_step "
        "skip_train vision_pretraining"
    ),
    "a graph would miss each microbatch's seed": "optimizer_cuda_graph",
    "it runs the passes again by itself": "moe_expert_rank_capacity_factor",
}


def check(args: Any, has_folder: bool) -> None:
    if (package_info.MAJOR, package_info.MINOR) >= (0, 21):  # which keeps its place elsewhere
        raise RefusalError(
            f"firstfault does not support megatron-core {package_info.__version__}; install "
            "'megatron-core<0.21'"
        )
    refused = {
        f"--{name.replace('_', '-')} ({why})": getattr(args, name, None)
        for why, names in _REFUSED.items()
        for name in names.split()
    }
    refused[f"--dataloader-type {args.dataloader_type} (use single)"] = (
        args.dataloader_type != "single"
    )
    refused["--rerun-mode report_stats"] = args.rerun_mode == "report_stats"
    refused["no --save, and no make_elastic(checkpoints=...)"] = not has_folder
    check_settings("Megatron-LM", refused)
    args.rerun_mode = "disabled"  # firstfault's own checks on numbers take its place


def widen_default_batches(args: Any, replicas: int) -> None:
    """They have a microbatch for each data-parallel rank, and Megatron saw only one replica's."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--global-batch-size")
    parser.add_argument("--eval-global-batch-size")
    given, default = parser.parse_known_args()[0], args.micro_batch_size * args.data_parallel_size
    if given.global_batch_size or args.global_batch_size != default:
        return
    args.global_batch_size *= replicas
    if not given.eval_global_batch_size and getattr(args, "eval_global_batch_size", 0) == default:
        args.eval_global_batch_size = args.global_batch_size
