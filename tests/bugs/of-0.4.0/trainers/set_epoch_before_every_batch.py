"""Lightning: a data set whose `set_epoch` shuffles it in place, called by the script once an epoch. No fault.

The adapter calls any method of that name again before each batch, so an epoch repeats some samples and
misses others. In the control the method has another name.
"""

from lab import *

script("""
    import lightning, random

    class Rows(Dataset):
        order = list(range(len(X)))

        def __len__(self):
            return len(X)

        def __getitem__(self, index):
            return X[self.order[index]], Y[self.order[index]], self.order[index]

        def shuffle(self, epoch):
            random.Random(epoch).shuffle(self.order)

        if not has("--control"):
            set_epoch = shuffle

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = network()

        def on_train_epoch_start(self):
            rows.shuffle(self.current_epoch) if has("--control") else rows.set_epoch(self.current_epoch)

        def training_step(self, batch):
            return nn.functional.cross_entropy(self.layers(batch[0]), batch[1])

        def on_train_batch_end(self, outputs, batch, index):
            note(epoch=self.current_epoch, samples=batch[2].tolist())

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning_trainer(max_epochs=3).fit(Module(), DataLoader(rows := Rows(), 4))
    note(ended=True)
""")
flags = ["--control"] * CONTROL
theirs, ours = ddp(*flags), elastic(*flags)
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
found, wanted = (
    [
        len({x for each in run.notes("samples") if each["epoch"] == epoch for x in each["samples"]})
        for epoch in range(3)
    ]
    for run in (ours, theirs)
)
conclude(
    found != wanted,
    f"the job exited 0, and its epochs had {found} different samples, where DDP's have {wanted}",
)
