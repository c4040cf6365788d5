"""again-d11, T9. As again-d1, but the stream's iterator reads its place from the stream, and `iter` begins a
new pass. After a pause a new iterator is made, though the old one had followed, so the data starts again.

--control: the stream is not told the step.
"""

from trial import Run, conclude, need, notes, script

script("""
    class Stream:
        def __init__(self, first):
            self.first, self.place, self.length = first, 0, 0
        def __iter__(self):
            self.place = 0  # a new pass
            while True:
                self.place += 1
                yield self.first + self.place - 1
        def state_dict(self):
            return dict(vars(self))
        def load_state_dict(self, state):
            vars(self).update(state)

    job = firstfault.torch.join("checkpoints")
    model, stream = build(), Stream(1000 * job.replica)
    counts = firstfault.torch.Counts(used=0)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), counts, own=[stream])
    items = iter(stream)
    for step in job.steps(10_000):
        with step:
            if not CONTROL:
                stream.length = 128 + step.number
            item = next(items)
            if job.replica == 1 and step.number == 10 and once("pause"):
                freeze(5)
            loss_of(model, item).backward()
            time.sleep(0.2)
        if step.committed and job.replica in step.members:
            note(item=item, replica=job.replica, generation=job.generation)
        if step.committed and 1 in step.members:
            counts.used += 1
            if counts.used == 20:
                break
""")
run = Run("--local-hosts=3", "--spares=1")
used = [each["item"] for each in notes("item") if each["replica"] == 1]
need(run.status == 0 and len(used) == 20 and "sits out" in run.output, "it did not return", run)
conclude(used != list(range(1000, 1000 + len(used))), f"exit 0; replica 1 used {used[:16]}")
