"""Hugging Face: a new process ignores the `args` of an `ExportableState`, which Trainer restores.

A callback lowers a loss weight at each step, and gives its current value as an argument of its
constructor. The job trains 10 steps, and a rerun 10 more. With --ddp the same script resumes under
torchrun. There is no fault. The control gives that value under `attributes`.
"""

import sys

from trial import Run, conclude, need, script

script("""
    from firstfault.integrations.transformers import Trainer
    import transformers
    from transformers.trainer_callback import ExportableState
    Trainer = transformers.Trainer if DDP else Trainer

    class Decay(transformers.TrainerCallback, ExportableState):
        def __init__(self, weight=1.0):
            self.weight = weight

        def on_step_end(self, args, state, control, model, **_):
            self.weight *= 0.9
            model.weight = self.weight
            note(weight=self.weight, step=state.global_step)

        def state(self):
            own = {"weight": self.weight}
            return {"args": {}, "attributes": own} if CONTROL else {"args": own, "attributes": {}}

    class Model(nn.Module):
        def __init__(self):
            super().__init__()
            self.layers, self.weight = build(), 1.0

        def forward(self, x):
            return {"loss": self.weight * self.layers(x).square().mean()}

    arguments = transformers.TrainingArguments(
        "out", use_cpu=True, max_steps=10 * RUN, save_steps=10, report_to=[], disable_tqdm=True,
        restore_callback_states_from_checkpoint=True,
    )
    rows = [{"x": each} for each in build()[0].weight.detach().repeat(8, 1)]
    Trainer(Model(), arguments, train_dataset=rows, callbacks=[Decay()]).train(RUN == 2 or None)
""")
is_ddp = "--ddp" in sys.argv
for _ in range(2):
    run = Run("--nproc-per-node=2" if is_ddp else "--local-hosts=2", ddp=is_ddp)
    need(run.status == 0, "the job failed", run)
weight = run.last("weight")
conclude(abs(weight - 0.9**20) > 1e-9, f"step 20 has the weight {weight:.3f}, for {0.9**20:.3f}")
