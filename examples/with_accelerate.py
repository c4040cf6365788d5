"""Fine-tunes a language model on Python's own manual, in a loop of one's own with Accelerate.

firstfault run --elastic --local-hosts 3 --spares 1 examples/with_accelerate.py OUTPUT [MODEL]

To Accelerate, each replica is a job of one process. It places the model and mixes precisions, and
firstfault deals the batches and averages the gradients.
"""

import sys
from pydoc_data.topics import topics

import torch
from accelerate import Accelerator
from transformers import AutoModelForCausalLM, AutoTokenizer, get_linear_schedule_with_warmup

import firstfault.torch

STEPS = 20

output, name, *_ = [*sys.argv[1:], "distilbert/distilgpt2"]
job = firstfault.torch.join(f"{output}/checkpoints")  # before the Accelerator is made
accelerator = Accelerator(cpu=not torch.cuda.is_available())
tokens = AutoTokenizer.from_pretrained(name)("\n".join(topics.values()), verbose=False).input_ids
rows = torch.tensor(tokens).unfold(0, 64, 64)
sampler = job.sampler(rows, batch_size=2)  # in place of a prepared loader

model = accelerator.prepare_model(AutoModelForCausalLM.from_pretrained(name), evaluation_mode=True)
model.train()  # `evaluation_mode` only leaves out the DDP wrapper
optimizer = torch.optim.AdamW(model.parameters(), 5e-5)
schedule = get_linear_schedule_with_warmup(optimizer, 2, STEPS)
job.track(model, optimizer, schedule)

for step in job.steps(STEPS, manual=True, global_batches=6):
    with step:
        for batch in step.work:  # in place of accelerator.accumulate
            inputs = rows[sampler[batch]].to(accelerator.device)
            accelerator.backward(loss := model(inputs, labels=inputs).loss)
            job.share(loss=loss)
        accelerator.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()
    if step.committed and job.leads:
        print(f"step {job.step}: loss {step.shared['loss']:.3f}")
job.write(f"{output}/model.pt", lambda file: torch.save(model.state_dict(), file))
