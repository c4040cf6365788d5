"""Lightning: `training_step` updates torchmetrics' R2Score for two outputs. There is no fault.

Its sums begin as scalars and become vectors, and the adapter crashes. The control has one output.
"""

from lab import *

script("""
    import lightning, torchmetrics

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers, self.r2 = network(), torchmetrics.R2Score()

        def training_step(self, batch):
            outputs = 0 if has("--control") else slice(2)
            found, wanted = self.layers(batch[0])[:, outputs], batch[0][:, outputs]
            self.r2.update(found, wanted)
            self.log("r2", self.r2, on_step=False, on_epoch=True)
            return nn.functional.mse_loss(found, wanted)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    (trainer := lightning_trainer(max_epochs=3)).fit(Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=True, r2=trainer.callback_metrics["r2"])
""")
flags = ["--control"] * CONTROL
theirs, ours = ddp(*flags), elastic(*flags)
accept_a_refusal(ours)
if ours.status != 0:
    conclude(
        True,
        f"the job exited {ours.status} after {len(ours.plans)} plans: {ours.told('has failed')[:1]}",
    )
found, wanted = ours.last("r2")[0], theirs.last("r2")[0]
conclude(abs(found - wanted) > 1e-5, f"R2 is {found:.4f}, and DDP's is {wanted:.4f}")
