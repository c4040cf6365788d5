"""Lightning: a teacher whose weights follow the student's in `training_step`, as in BYOL, MoCo and DINO.

One rank is killed. A replica that takes a batch over moves its teacher twice. `--restart` is a full restart
instead, whose warm-up moves it once more. The control moves the teacher in `on_before_optimizer_step`.
"""

import sys

from lab import *

script("""
    import copy, lightning

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.student = network()
            self.teacher = copy.deepcopy(self.student).requires_grad_(False)

        def follow(self):
            for teacher, student in zip(self.teacher.parameters(), self.student.parameters()):
                teacher.data = 0.9 * teacher.data + 0.1 * student.data

        def training_step(self, batch):
            cue(self.global_step)
            if not has("--control"):
                self.follow()
            scores = self.student(batch[0])
            agreement = (scores - self.teacher(batch[0])).square().mean()
            return nn.functional.cross_entropy(scores, batch[1]) + agreement

        def on_train_batch_end(self, *_):
            pace()
            time.sleep(0.05)

        def on_before_optimizer_step(self, _):
            if has("--control"):
                self.follow()

        def configure_optimizers(self):
            return torch.optim.SGD(self.student.parameters(), 0.1)

    trainer = lightning_trainer(checkpoint_steps=10, max_epochs=6)
    trainer.fit(model := Module(), DataLoader(TensorDataset(X, Y), 4))
    note(ended=True, weights=weights(model))
""")
theirs = ddp(*sys.argv[1:])
fault = "restart:1:22" if "--restart" in sys.argv else "kill:1:12"
ours = elastic(fault, *sys.argv[1:])
accept_a_refusal(ours)
need(ours.came(fault), "the fault did not come", ours)
if ours.status != 0:
    conclude(
        True,
        f"the job ended with {ours.status} after {len(ours.plans)} plans: {ours.told('failed')}",
    )
apart = max(gap(each, theirs.last("weights")[0]) for each in ours.last("weights").values())
conclude(
    apart > 1e-6 or len(ours.plans) > 1,
    f"the job exited 0 after {len(ours.plans)} plans, of which {sum('full restart' in each for each in ours.plans)} "
    f"full, with weights {apart:.2g} from DDP's",
)
