"""Hugging Face: the lead's `finally: trainer.save_model()` passes for its twin's next checkpoint.

The lead runs out of memory once, in the evaluation of the step that proves best. That checkpoint is
never written, and `load_best_model_at_end` leaves the last weights. The control has the same error,
and calls `save_model` only after `train()` has returned.
"""

from pathlib import Path

from trial import FOLDER, Run, conclude, need, script

script("""
    from firstfault.integrations.transformers import Trainer
    import transformers

    class Model(nn.Module):
        def __init__(self):
            super().__init__()
            self.layers = build()

        def forward(self, x, labels):
            time.sleep(0.15 * (self.training and trainer.state.global_step > 20))
            return {"loss": (scores := self.layers(x)).square().mean(), "logits": scores}

    def metrics(_):
        step = trainer.state.global_step
        if step == 20 and trainer.is_world_process_zero() and once("error"):
            raise torch.OutOfMemoryError("CUDA out of memory")
        return {"score": -abs(step - 20)}

    arguments = transformers.TrainingArguments(
        "out", use_cpu=True, max_steps=120, eval_strategy="steps", eval_steps=10, save_steps=10,
        load_best_model_at_end=True, metric_for_best_model="score", report_to=[], disable_tqdm=True,
    )
    rows = [{"x": each, "labels": 0} for each in build()[0].weight.detach().repeat(8, 1)]
    data = {"train_dataset": rows, "eval_dataset": rows[:16]}
    trainer = Trainer(Model(), arguments, **data, compute_metrics=metrics)
    try:
        trainer.train()
    finally:
        if not (CONTROL and sys.exception()):
            trainer.save_model()
    note(best=trainer.state.best_model_checkpoint)
""")
run = Run("--local-hosts=2", "--spares=1")
print(*(each[:200] for each in run.output.splitlines() if "firstfault]" in each), sep="\n")
print(run.said("best model"))
need(run.status == 0 and (FOLDER / "once-error").exists(), "the job did not end", run)
best = Path(run.last("best"))
is_there = (FOLDER / best).exists()
conclude(not is_there, f"the job exited 0 with {best} as its best, which exists: {is_there}")
