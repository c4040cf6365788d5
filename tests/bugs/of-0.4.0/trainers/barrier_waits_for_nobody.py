"""Lightning: rank 0 writes the next epoch's labels, and all read them after a barrier. There is no fault.

The barrier is neither kept nor refused, so the others read the last epoch's. `--strategy` uses
`trainer.strategy.barrier`. In the control each rank works the labels out itself.
"""

import sys

from lab import *

script("""
    import lightning

    labels = Y.clone()

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = network()

        def training_step(self, batch):
            return nn.functional.cross_entropy(self.layers(batch[0]), batch[1])

        def on_train_epoch_end(self):
            path = f"labels-{RANK}.pt" if has("--control") else "labels.pt"
            if self.trainer.is_global_zero or has("--control"):
                time.sleep(0.5)  # as pseudo-labelling takes a while
                torch.save((X[:, self.current_epoch] > 0).long(), f"{path}.new")
                os.replace(f"{path}.new", path)
            if not has("--control"):
                self.trainer.strategy.barrier() if has("--strategy") else torch.distributed.barrier()
            if os.path.exists(path):
                labels.copy_(torch.load(path))

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning_trainer(max_epochs=4).fit(model := Module(), DataLoader(TensorDataset(X, labels), 4))
    note(ended=True, weights=weights(model))
""")
theirs, ours = ddp(*sys.argv[1:]), elastic(*sys.argv[1:])
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
apart = gap(ours.last("weights")[0], theirs.last("weights")[0])
conclude(
    apart > 1e-6, f"nothing was refused, and the job exited 0 with weights {apart:.2g} from DDP's"
)
