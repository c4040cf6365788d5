"""Lightning: a loss that uses all ranks' outputs, by a collective that the adapter misses. No fault.

The collective reaches no other rank, and the job trains on another loss. By default it is
`torch.distributed.nn.all_gather`, as in contrastive losses. `--imported` has
`from torch.distributed import all_reduce` above firstfault's import. `--strategy` is
`trainer.strategy.reduce`. The control calls `torch.distributed.all_reduce`, which is refused.
"""

import sys

from lab import *

script("""
    import lightning
    import torch.distributed.nn
    from torch.distributed import all_reduce

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = network()

        def mean_of_all(self, scores):
            mean = scores.mean(0).detach()
            if has("--control") or has("--imported"):
                (torch.distributed.all_reduce if has("--control") else all_reduce)(mean)
                return mean / self.trainer.world_size
            if has("--strategy"):
                return self.trainer.strategy.reduce(mean, reduce_op="mean")
            return torch.cat(torch.distributed.nn.all_gather(scores)).mean(0)

        def training_step(self, batch):
            scores = self.layers(batch[0])
            return nn.functional.cross_entropy(scores - self.mean_of_all(scores), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning_trainer(max_epochs=4).fit(model := Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=True, weights=weights(model))
""")
theirs, ours = ddp(*sys.argv[1:]), elastic(*sys.argv[1:])
accept_a_refusal(ours)
need(ours.status == 0, "the job did not end", ours)
apart = gap(ours.last("weights")[0], theirs.last("weights")[0])
conclude(
    apart > 1e-6, f"nothing was refused, and the job exited 0 with weights {apart:.2g} from DDP's"
)
