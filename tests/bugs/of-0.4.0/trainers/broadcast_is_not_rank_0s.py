"""Lightning: rank 0 works a value out and sends it by `trainer.strategy.broadcast`. There is no fault.

In training, all get the value of whichever replica comes first, which is one that skipped the work.
In the control every rank works it out.
"""

from lab import *

script("""
    import lightning

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = network()

        def training_step(self, batch):
            return nn.functional.cross_entropy(self.layers(batch[0]), batch[1])

        def on_train_epoch_end(self):
            score = 0.0
            if self.trainer.is_global_zero or has("--control"):
                time.sleep(0.3)  # a costly score, such as BLEU or FID
                score = float((self.layers(X).argmax(1) == Y).double().mean())
            self.log("score", self.trainer.strategy.broadcast(score))

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.03)

    saver = lightning.pytorch.callbacks.ModelCheckpoint("out", "{epoch}-{score:.2f}", "score", mode="max")
    stopping = lightning.pytorch.callbacks.EarlyStopping("score", patience=3, mode="max")
    trainer = lightning_trainer(max_epochs=10, callbacks=[saver, stopping])
    trainer.fit(Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=trainer.global_step, best=os.path.basename(saver.best_model_path))
""")
flags = ["--control"] * CONTROL
theirs, ours = ddp(*flags), elastic(*flags)
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
found, wanted = ((each.last("ended")[0], each.last("best")[0]) for each in (ours, theirs))
conclude(
    found != wanted, f"the job exited 0 with (steps, best file) {found}, where DDP has {wanted}"
)
