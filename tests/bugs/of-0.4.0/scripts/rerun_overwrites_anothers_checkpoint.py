"""Lightning: a resumed experiment overwrites another experiment's only checkpoint.

Each has a `default_root_dir` of its own, as the manual asks, and both save to one `dirpath`. A
trains one epoch, B trains three, and A is run again up to three. Lightning never overwrites a file
that it finds, and adds -v1 to the name, as --ddp shows. With --longer A goes on to a fourth epoch,
and so deletes that file. There is no fault. In the control, B runs before A's first run.
"""

import sys

import torch
from lightning_kit import TOP
from trial import CONTROL, FOLDER, Run, conclude, need, script

is_ddp = "--ddp" in sys.argv
script(f"""{TOP}
    name, saver = os.environ["NAME"], ModelCheckpoint("models")
    trainer = make_trainer(
        max_epochs=int(os.environ["EPOCHS"]), default_root_dir=name, callbacks=[saver]
    )
    path = os.environ.get("FROM") if DDP else None
    trainer.fit(Module({{"A": 0.01, "B": 0.02}}[name]), loader, ckpt_path=path)
    note(best=saver.best_model_path)
""")


def train(name, epochs, **more):
    shape = "--nproc-per-node=2" if is_ddp else "--local-hosts=2"
    run = Run(shape, ddp=is_ddp, NAME=name, EPOCHS=epochs, **more)
    need(run.status == 0, f"{name} failed", run)
    print(name, "leaves", sorted(each.name for each in FOLDER.glob("models/*.ckpt")))
    return run.last("best")


if CONTROL:
    of_b, of_a = train("B", 3), train("A", 1)
else:
    of_a, of_b = train("A", 1), train("B", 3)
train("A", 4 if "--longer" in sys.argv else 3, FROM=of_a)
files = FOLDER.glob("models/*.ckpt")
rates = {e.name: torch.load(e, weights_only=False)["hyper_parameters"]["rate"] for e in files}
conclude(0.02 not in rates.values(), f"B had rate 0.02, and the files have {rates}")
