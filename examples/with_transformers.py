"""Fine-tunes a language model on Python's own manual, with Hugging Face's Trainer.

firstfault run --elastic --local-hosts 3 --spares 1 examples/with_transformers.py OUTPUT [MODEL]
"""

import sys
from pydoc_data.topics import topics

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, TrainingArguments

from firstfault.integrations.transformers import Trainer  # the one changed line

output, name, *_ = [*sys.argv[1:], "distilbert/distilgpt2"]
tokenizer = AutoTokenizer.from_pretrained(name)
tokenizer.pad_token = tokenizer.eos_token
tokens = torch.tensor(tokenizer("\n".join(topics.values()), verbose=False).input_ids)
rows = [{"input_ids": row, "labels": row} for row in tokens.split(64)[:-1]]
arguments = TrainingArguments(
    output,
    use_cpu=not torch.cuda.is_available(),
    max_steps=40,
    per_device_train_batch_size=2,
    logging_steps=5,
    eval_strategy="steps",
    eval_steps=20,
    save_total_limit=1,
)
trainer = Trainer(
    AutoModelForCausalLM.from_pretrained(name),
    arguments,
    train_dataset=rows[16:],
    eval_dataset=rows[:16],
    processing_class=tokenizer,
)
trainer.train()
trainer.save_model()
