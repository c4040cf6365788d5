"""Lightning: an EMA callback keeps its state by `on_save_checkpoint` and `on_load_checkpoint`.

Lightning's own checkpoint holds that state, but a new process does not get it. One rank is killed, and
the averaged weights that each rank ends with are compared with DDP's. `--restart` is a full restart
instead. The control keeps the same state by `state_dict`.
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
            cue(self.global_step)
            return nn.functional.cross_entropy(self.layers(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    class Average(lightning.Callback):
        def on_fit_start(self, trainer, module):
            self.mean = {name: each.clone() for name, each in module.state_dict().items()}

        def on_train_batch_end(self, trainer, module, *_):
            pace()
            time.sleep(0.05)
            for name, each in module.state_dict().items():
                self.mean[name].lerp_(each, 0.05)

        def on_train_end(self, trainer, module):
            module.load_state_dict(self.mean)

        if has("--control"):
            def state_dict(self):
                return {"mean": self.mean}

            def load_state_dict(self, state):
                self.mean = state["mean"]
        else:
            def on_save_checkpoint(self, trainer, module, checkpoint):
                checkpoint["mean"] = self.mean

            def on_load_checkpoint(self, trainer, module, checkpoint):
                self.mean = checkpoint["mean"]

    trainer = lightning_trainer(10, max_epochs=8, callbacks=[Average()])
    trainer.fit(model := Module(), DataLoader(TensorDataset(X, Y), 4))
    trainer.save_checkpoint("final.ckpt")
    note(ended=True, weights=weights(model))
""")
import torch

fault = "restart:0:25" if "--restart" in sys.argv else "kill:0:30"
theirs, ours = ddp(*sys.argv[1:]), elastic(fault, *sys.argv[1:])
accept_a_refusal(ours)
need(
    ours.status == 0 and ours.came(fault) and ours.plans,
    "the job did not come through its fault",
    ours,
)
apart = {
    rank: f"{gap(each, theirs.last('weights')[0]):.2g}"
    for rank, each in ours.last("weights").items()
}
files = [torch.load(each.folder / "final.ckpt")["state_dict"] for each in (ours, theirs)]
saved = max((files[0][name] - files[1][name]).abs().max().item() for name in files[1])
conclude(
    max(saved, *map(float, apart.values())) > 1e-6,
    f"the job exited 0; final.ckpt is {saved:.2g} from DDP's, and each rank's model {apart}",
)
