"""clients-h13, T8 and T9. `own=` has an object that holds a `StatefulDataLoader`, and passes on its `state_dict`,
`load_state_dict` and `iter`. Replica 1 is paused for 4 s. It must read each item once.

--nodes: clients-h14. It is torchdata's `nodes.Loader`. --kill, --restart: other faults.
--control: the `StatefulDataLoader` is in `own=` itself.
"""

import sys

from trial import Run, conclude, need, notes, script

script("""
    from torchdata import nodes
    from torchdata.stateful_dataloader import StatefulDataLoader
    flags = os.environ["FLAGS"]

    class Data:
        def __init__(self):
            self.loader = StatefulDataLoader(range(10_000))
        def state_dict(self):
            return self.loader.state_dict()
        def load_state_dict(self, state):
            self.loader.load_state_dict(state)
        def __iter__(self):
            return iter(self.loader)

    def make():
        if CONTROL:
            return Data().loader
        return nodes.Loader(nodes.IterableWrapper(range(10_000))) if "--nodes" in flags else Data()

    saved, resumed = make(), make()
    next(iter(saved))
    resumed.load_state_dict(saved.state_dict())
    assert int(next(iter(resumed))) == 1, "it does not resume in a plain loop"

    job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    model, data = build(), make()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[data])
    batches = iter(data)
    for step in job.steps(10_000):
        with step:
            item = int(next(batches))
            loss_of(model, 2 * item + job.replica).backward()
            time.sleep(0.05)
            if job.replica == 1 and step.number == 12 and once("fault"):
                if "--restart" in flags:
                    time.sleep(0.5)
                    ask("restart")
                    time.sleep(20)
                kill() if "--kill" in flags else freeze(4)
        if step.committed:
            if job.replica == 1:
                note(step=step.number, item=item)
            if step.number > 15 and len(step.members) == 2:
                break
""")
run = Run("--local-hosts=2", "--spares=1", FLAGS=" ".join(sys.argv[1:]), limit_s=120)
by_step = {each["step"]: each["item"] for each in notes("item")}  # after any rollback
read = [by_step[step] for step in sorted(by_step)]
need(run.status == 0 and len(read) > 12, "the job did not finish", run)
conclude(read != list(range(len(read))), f"exit 0; from item 8 it read {read[8:]}")
