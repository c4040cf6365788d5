"""On GPUs, the adapter for transformers' Trainer crashes before a language model's first step.

Shown on a stand-in. It counts a batch's tokens with the device "cpu". The stock Trainer then has
accelerate gather that count, and on GPUs accelerate gathers into a tensor on the GPU. NCCL refuses
the pair. Here accelerate's own code runs with `meta` as the GPU, and a count is on the GPU if it
has been moved to the trainer's device.

--control is the stock Trainer's own call, with its device, through the same stand-in, and then the
adapter with average_tokens_across_devices=False. --real uses the machine's GPUs and no stand-in.
"""

from lab import ROUTE, Job, end

SCRIPT = """
import accelerate, transformers
from accelerate.utils import operations
from unittest.mock import patch
from firstfault.integrations.transformers import Trainer

is_real = os.environ["ROUTE"] == "real"
arguments = transformers.TrainingArguments(
    "out", use_cpu=not is_real, max_steps=3, per_device_train_batch_size=2, report_to=[],
    save_strategy="no", disable_tqdm=True, **({"average_tokens_across_devices": False} if CONTROL else {}),
)
torch.manual_seed(0)
model = transformers.LlamaForCausalLM(transformers.LlamaConfig(
    vocab_size=32, hidden_size=16, intermediate_size=16, num_hidden_layers=1, num_attention_heads=2,
))
rows = [{"input_ids": row, "labels": row} for row in torch.randint(32, (40, 8))]
trainer = Trainer(model, arguments, train_dataset=rows)
plain_to, plain_gather = torch.Tensor.to, operations._gpu_gather

def to(tensor, *given, **options):
    moved = plain_to(tensor, *given, **options)
    if moved.dim() == 0 and not moved.is_floating_point():
        moved.is_on_the_gpu = any(a is b for a in given for b in (arguments.device, trainer.accelerator.device))
    return moved

def as_nccl(output, own):
    note(gathered=f"{own.device} into {output.device}")
    if own.device != output.device:
        raise ValueError("NCCL takes only tensors on the GPU, and this one is on the CPU")

def gather(tensor):
    if torch.is_tensor(tensor) and tensor.dim() == 0 and not tensor.is_floating_point():
        own = plain_to(tensor, "meta") if getattr(tensor, "is_on_the_gpu", False) else tensor
        state = {"backend": "nccl", "device": torch.device("meta")}
        ops = dict.fromkeys(("all_gather_single", "all_gather_into_tensor"), as_nccl)
        with patch.dict(accelerate.PartialState._shared_state, state), patch.dict(vars(torch.distributed), ops):
            plain_gather(own)
    return plain_gather(tensor)

if not is_real:
    torch.Tensor.to, operations._gpu_gather = to, gather
if CONTROL:
    with patch.object(arguments, "average_tokens_across_devices", True):
        transformers.Trainer._get_num_items_in_batch(trainer, [rows[0]], arguments.device)
note(ready=True)
trainer.train()
note(trained=trainer.state.global_step)
"""

job = Job(
    SCRIPT,
    "--local-hosts=2",
    limit_s=240,
    ROUTE="real" if ROUTE == "real" else "cpu",
    HF_HUB_OFFLINE=1,
)
gathers = sorted({each["gathered"] for each in job.notes if "gathered" in each})
if job.status == 0 and sum(each.get("trained") == 3 for each in job.notes) == 2:
    end(False, f"both replicas trained 3 steps; gathers: {gathers}")
if not (any("ready" in each for each in job.notes) and job.said("in _count_items")):
    raise RuntimeError(f"the job ended with {job.status}, for another cause")
end(True, f"no step was trained: _count_items gathered {gathers or job.said('Error')[-1:]}")
