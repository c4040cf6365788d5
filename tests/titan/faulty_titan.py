"""Runs examples/titan.py, or torchtitan alone: faulty_titan.py plain|healthy|kill OPTION...

Each rank says which batches it has trained on and its count of tokens, and at the end saves its
stage's weights. With `kill`, the second replica's last rank dies in the passes of its third step.
"""

# ruff: noqa: E402
import os
import signal
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import torch
import torch.distributed as dist

mode = sys.argv.pop(1)  # torchtitan reads the rest as it is imported
os.environ.update(  # so that ranks can share a GPU
    LOCAL_RANK="0", NCCL_HOSTID=os.environ["RANK"], NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1"
)
if not torch.cuda.is_available():  # torchtitan knows only accelerators, and logs their memory
    torch._utils._get_available_device_type = lambda: "cpu"
    dist._make_nccl_premul_sum = {1.0: dist.ReduceOp.SUM}.__getitem__  # which Gloo lacks
    vars(torch.cpu).update(
        dict.fromkeys(["reset_peak_memory_stats", "empty_cache", "current_device"], int),
        get_device_name=str,
        get_device_properties=lambda _: SimpleNamespace(total_memory=1 << 30),
        memory_stats=lambda _: {},
    )

from torchtitan.models import llama3
from torchtitan.train import Trainer, main

sys.path[0] = str(Path(__file__).parents[2] / "examples")
from titan import ElasticTrainer

llama3.llama3_args["debugmodel"] = llama3.TransformerModelArgs(
    dim=32, n_layers=2, n_heads=2, vocab_size=256, multiple_of=32
)
if "--model.name=deepseek_v3" in sys.argv:
    from torchtitan.models import deepseek_v3
    from torchtitan.models.moe import MoEArgs

    experts = MoEArgs(num_experts=4, num_shared_experts=0, top_k=2, use_grouped_mm=False)
    deepseek_v3.deepseekv3_args["debugmodel"] = deepseek_v3.DeepSeekV3ModelArgs(
        vocab_size=256, dim=32, inter_dim=64, moe_inter_dim=32, n_layers=2, n_heads=2,
        kv_lora_rank=16, qk_nope_head_dim=8, qk_rope_head_dim=8, v_head_dim=16, moe_args=experts,
    )  # fmt: skip
    # PyTorch has no histogram of integers on a CPU.
    torch.histc = lambda found, bins, **_: torch.bincount(found.view(-1), minlength=bins)


class Observed(Trainer if mode == "plain" else ElasticTrainer):
    def forward_backward_step(self, **batch):
        if mode == "kill" and (self.job.rank, self.job.generation, self.step) == (3, 0, 3):
            os.kill(os.getpid(), signal.SIGKILL)
        self.read.append(hash(tuple(batch["labels"].flatten().tolist())))
        return super().forward_backward_step(**batch)

    def train_step(self, batches):
        self.read = []
        super().train_step(batches)
        if (
            mode != "plain"
            and self.job.replica in self._attempt.members
            and not self._attempt.is_warm_up
        ):
            print(f"rank {self.job.rank} trained on {[*self.read, self.ntokens_seen]}", flush=True)
            time.sleep(3 * (len(self._attempt.members) == 1))  # leaves a replacement time to start

    def train(self):
        super().train()
        weights = [each.full_tensor() for part in self.model_parts for each in part.parameters()]
        named = (each for part in self.model_parts for each in part.named_buffers())
        weights += [each for name, each in named if name.endswith("expert_bias")]
        rank = dist.get_rank() if mode == "plain" else self.job.rank
        torch.save(weights, Path(self.job_config.job.dump_folder, f"weights-{rank}"))


main(Observed)
