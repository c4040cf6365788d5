"""Hugging Face: `class Mine(Seq2SeqTrainer, Trainer)` evaluates 13 samples in batches of 2. No fault.

`compute_metrics` gets 14 rows, which is neither one device's 13 nor DDP's 18. The control has 12 samples.
"""

from lab import *

script("""
    import transformers
    from transformers import Seq2SeqTrainer as Mine
    if not has("ddp"):
        from firstfault.integrations.transformers import Trainer
        Mine = type("Mine", (Mine, Trainer), {})

    model = transformers.T5ForConditionalGeneration(transformers.T5Config(
        vocab_size=16, d_model=16, d_kv=8, d_ff=32, num_layers=1, num_heads=2, decoder_start_token_id=0
    ))
    rows = [{"input_ids": row, "labels": row} for row in torch.randint(2, 16, (24, 6))]
    arguments = transformers.Seq2SeqTrainingArguments(
        "out", use_cpu=True, max_steps=4, per_device_train_batch_size=2, per_device_eval_batch_size=2,
        eval_strategy="steps", eval_steps=4, predict_with_generate=True, generation_max_length=4,
        report_to=[], disable_tqdm=True,
    )
    held_out = rows[: 12 if has("--control") else 13]
    trainer = Mine(
        model, arguments, train_dataset=rows, eval_dataset=held_out,
        compute_metrics=lambda found: {"rows": len(found.predictions)},
    )
    trainer.train()
    note(ended=True, rows=trainer.state.log_history[0]["eval_rows"], true=len(held_out))
""")
flags = ["--control"] * CONTROL
theirs, ours = ddp(*flags), elastic(*flags)
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
found, true, wanted = ours.last("rows")[0], ours.last("true")[0], theirs.last("rows")[0]
conclude(
    found not in (true, wanted), f"the metric saw {found} rows of {true}, and DDP's saw {wanted}"
)
