"""Lightning: the lead's save on an error passes for its twin's next save, so no best file is left.

The trainer has `OnExceptionCheckpoint` beside a `ModelCheckpoint`, in one folder. The lead runs out
of memory once, in the validation of the epoch that proves best. Its twin never writes that epoch's
file, names it as the best, and removes the one before. With --saver the only callback is
`ModelCheckpoint(save_on_exception=True)`. The control has the same error, and no save on it.
"""

import sys
from pathlib import Path

from lightning_kit import TOP
from trial import CONTROL, FOLDER, Run, conclude, need, script

script(f"""{TOP}
    from lightning.pytorch.callbacks import OnExceptionCheckpoint

    class Validated(Module):
        def training_step(self, batch, index):
            time.sleep(0.1 * (self.current_epoch > 1))
            return super().training_step(batch, index)

        def validation_step(self, batch, index):
            if self.current_epoch == 1 and self.trainer.is_global_zero and once("error"):
                raise torch.OutOfMemoryError("CUDA out of memory")
            self.log("loss", [0.9, 0.1, 0.5, 0.6][self.current_epoch])

    how = os.environ["HOW"]
    saver = ModelCheckpoint("models", "{{epoch}}-{{loss:.1f}}", monitor="loss",
                            save_on_exception=how == "saver")
    more = [OnExceptionCheckpoint("models")] if how == "callback" else []
    trainer = make_trainer(max_epochs=4, callbacks=[saver, *more], num_sanity_val_steps=0)
    trainer.fit(Validated(), loader, DataLoader(loader.dataset, batch_size=48))
    note(best=saver.best_model_path)
""")
how = "none" if CONTROL else "saver" if "--saver" in sys.argv else "callback"
run = Run("--local-hosts=2", "--spares=1", HOW=how)
print(*(each[:200] for each in run.output.splitlines() if "firstfault]" in each), sep="\n")
need(run.status == 0 and (FOLDER / "once-error").exists(), "the job did not end", run)
best, left = Path(run.last("best")), sorted(each.name for each in FOLDER.glob("models/*.ckpt"))
conclude(not best.exists(), f"the job exited 0 with {best.name} as its best; the folder has {left}")
