"""Lightning: `training_step` logs a torchmetric and resets it, every fourth batch. There is no fault.

Each replica's reset counts as a gain, so the totals go negative and then grow. `--pearson` shows that a
metric whose states are neither sums nor lists covers one rank's batches. The control resets the mean in
`on_train_batch_end`.
"""

import sys

from lab import *

script("""
    import lightning, torchmetrics

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers, self.mean = network(), torchmetrics.MeanMetric()
            self.pearson = torchmetrics.PearsonCorrCoef()

        def training_step(self, batch, index):
            loss = nn.functional.cross_entropy(scores := self.layers(batch[0]), batch[1])
            self.mean.update(loss)
            self.pearson.update(scores[:, 1].detach(), batch[1].double())
            if not (has("--control") or has("--pearson")):
                self.report(index)
            return loss

        def on_train_batch_end(self, outputs, batch, index):
            if has("--control"):
                self.report(index)

        def report(self, index):
            if index % 4 == 3:
                note(step=(self.current_epoch, index), figure=self.mean.compute())
                self.mean.reset()

        def on_train_epoch_end(self):
            if has("--pearson") and not has("--control"):
                note(step=(self.current_epoch,), figure=self.pearson.compute())
                self.pearson.reset()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning_trainer(max_epochs=8).fit(Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=True)
""")
theirs, ours = ddp(*sys.argv[1:]), elastic(*sys.argv[1:])
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
found, wanted = (
    list(
        {
            tuple(each["step"]): each["figure"] for each in run.notes("figure") if each["rank"] == 0
        }.values()
    )
    for run in (ours, theirs)
)
wrong = sum(not abs(a - b) < 1e-5 for a, b in zip(found, wanted, strict=True))
conclude(
    wrong,
    f"{wrong} of {len(wanted)} figures are not DDP's; the last are {[round(each, 3) for each in found[-4:]]}, "
    f"where DDP has {[round(each, 3) for each in wanted[-4:]]}",
)
