"""torchtitan on the CPU: titan_job.py plain|elastic OPTION... The elastic one is the product's own Trainer.

KILL is `rank:step`, and happens once. At the end each rank saves its whole state_dict.
"""

import os
import signal
import sys
import time
import zlib
from pathlib import Path
from types import SimpleNamespace

import torch
import torch.distributed as dist
from torch.distributed.tensor import distribute_tensor

mode = sys.argv.pop(1)
os.environ["LOCAL_RANK"] = "0"
# As in the project's tests/titan: torchtitan knows only accelerators.
torch._utils._get_available_device_type = lambda: "cpu"
dist._make_nccl_premul_sum = {1.0: dist.ReduceOp.SUM}.__getitem__
vars(torch.cpu).update(
    dict.fromkeys(["reset_peak_memory_stats", "empty_cache", "current_device"], int),
    get_device_name=str,
    get_device_properties=lambda _: SimpleNamespace(total_memory=1 << 30),
    memory_stats=lambda _: {},
)

from torch.distributed.fsdp._fully_shard import _fsdp_collectives

# PyTorch 2.13 asks for that sum in another way.
_fsdp_collectives.ReduceOp = SimpleNamespace(
    SUM=dist.ReduceOp.SUM, AVG=dist.ReduceOp.AVG, PREMUL_SUM=dist._make_nccl_premul_sum
)

from torchtitan import train
from torchtitan.models import llama3

from firstfault.integrations.torchtitan import Trainer

llama3.llama3_args["debugmodel"] = llama3.TransformerModelArgs(
    dim=32, n_layers=2, n_heads=2, vocab_size=256, multiple_of=32
)
if "--model.name=deepseek_v3" in sys.argv:
    from torchtitan.models import deepseek_v3
    from torchtitan.models.moe import MoEArgs

    balance = float(os.environ.get("BALANCE", 1e-3)) or None  # torchtitan's default
    experts = MoEArgs(
        num_experts=4,
        num_shared_experts=0,
        top_k=2,
        use_grouped_mm=False,
        load_balance_coeff=balance,
    )
    deepseek_v3.deepseekv3_args["debugmodel"] = deepseek_v3.DeepSeekV3ModelArgs(
        vocab_size=256, dim=32, inter_dim=64, moe_inter_dim=32, n_layers=2, n_heads=2, moe_args=experts,
        kv_lora_rank=16, qk_nope_head_dim=8, qk_rope_head_dim=8, v_head_dim=16,
    )  # fmt: skip
    torch.histc = lambda x, bins, min, max: torch.bincount(
        x.view(-1), minlength=bins
    )  # no CPU kernel for integers


class Observed(train.Trainer if mode == "plain" else Trainer):
    def train_step(self, batches):
        if (
            mode != "plain"
            and os.environ.get("KILL") == f"{self.job.rank}:{self.step}"
            and not Path("killed").exists()
        ):
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        super().train_step(batches)
        if (
            mode != "plain"
            and len(self._attempt.members) < self.job.replicas
            and not self._attempt.is_warm_up
        ):
            time.sleep(3)  # leaves a replacement time to start

    def train(self):
        named = (each for part in self.model_parts for each in part.named_parameters())
        for (
            name,
            each,
        ) in named:  # on the CPU, torchtitan's first weights depend on how they are sharded
            draw = torch.Generator().manual_seed(zlib.crc32(name.encode()))
            whole = torch.randn(each.shape, generator=draw) / 8 + ("norm" in name)
            if hasattr(each, "placements"):
                whole = distribute_tensor(
                    whole, each.device_mesh, each.placements, src_data_rank=None
                )
            each.detach().copy_(whole)
        super().train()
        state = {
            name: each for part in self.model_parts for name, each in part.state_dict().items()
        }
        state = {
            name: each.full_tensor() if hasattr(each, "full_tensor") else each
            for name, each in state.items()
        }
        torch.save(state, f"weights-{dist.get_rank() if mode == 'plain' else self.job.rank}")


train.main(Observed)
