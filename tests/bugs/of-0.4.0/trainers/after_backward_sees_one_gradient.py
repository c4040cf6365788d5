"""Lightning: `on_after_backward` logs the gradient's norm, which DDP has averaged by then. No fault.

Here it is the norm of one replica's gradient. The control logs it in `on_before_optimizer_step`.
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

        def report(self, *_):
            norm = nn.utils.get_total_norm([each.grad for each in self.parameters()])
            self.log("norm", norm, on_step=False, on_epoch=True)

        if has("--control"):
            on_before_optimizer_step = report
        else:
            on_after_backward = report

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    (trainer := lightning_trainer(max_epochs=4)).fit(Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=True, **trainer.callback_metrics)
""")
flags = ["--control"] * CONTROL
theirs, ours = ddp(*flags), elastic(*flags)
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
found, wanted = ours.last("norm")[0], theirs.last("norm")[0]
conclude(
    abs(found - wanted) > 1e-5,
    f"the last epoch's mean norm is {found:.3f}, and DDP's is {wanted:.3f}",
)
