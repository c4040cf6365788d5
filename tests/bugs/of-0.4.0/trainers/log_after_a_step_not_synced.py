"""Lightning: `self.log(..., sync_dist=True)` in `on_train_batch_end`, as callbacks do. No fault.

Each replica logs its own value. `--plateau` has a ReduceLROnPlateau follow that figure. The control
logs the same figures from `training_step`.
"""

import sys

from lab import *

script("""
    import lightning

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = network()

        def training_step(self, batch):
            loss = nn.functional.cross_entropy(self.layers(batch[0]), batch[1])
            if has("--control"):
                self.report(loss, batch)
            return loss

        def on_train_batch_end(self, outputs, batch, index):
            if not has("--control"):
                self.report(outputs["loss"], batch)

        def report(self, loss, batch):
            options = {"on_step": False, "on_epoch": True, "sync_dist": True}
            self.log("loss", loss, **options)
            self.log("samples", float(len(batch[0])), reduce_fx="sum", **options)

        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), 0.1)
            if not has("--plateau"):
                return optimizer
            plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.7, patience=0)
            return {"optimizer": optimizer, "lr_scheduler": plateau, "monitor": "loss"}

    trainer = lightning_trainer(max_epochs=10)
    trainer.fit(model := Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=True, weights=weights(model), **trainer.callback_metrics)
""")
theirs, ours = ddp(*sys.argv[1:]), elastic(*sys.argv[1:])
if "differs between replicas" not in ours.output:  # which blames the script, after 25 steps
    accept_a_refusal(ours)
if ours.status != 0:
    conclude(
        True,
        f"the job ended with {ours.status} after {len(ours.plans)} plans: {ours.told('failed')}",
    )
losses, wanted = ours.last("loss"), theirs.last("loss")[0]
apart = gap(ours.last("weights")[0], theirs.last("weights")[0])
conclude(
    apart > 1e-6 or any(abs(each - wanted) > 1e-5 for each in losses.values()),
    f"the last epoch's loss is {[round(each, 3) for each in losses.values()]} where DDP has {wanted:.3f}, "
    f"its samples {ours.last('samples')[0]:.0f} of {theirs.last('samples')[0]:.0f}, and the weights are "
    f"{apart:.2g} from DDP's",
)
