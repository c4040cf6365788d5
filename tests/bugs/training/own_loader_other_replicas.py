"""The manual's own= loader over shard_of(dataset, job.replica, job.replicas), resumed with another
number of replicas, silently repeats and skips samples.

20 steps with 2 replicas, and then 10 more with 4. --control: 20 more with 2.
"""

from collections import Counter

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    class Loader:  # as a StatefulDataLoader, its state is how far it has read
        def __init__(self, samples):
            self.samples, self.place = samples, 0
        def __next__(self):
            self.place += 1
            return self.samples[self.place - 1]
        def state_dict(self):
            return {"place": self.place}
        def load_state_dict(self, state):
            self.place = state["place"]

    job = firstfault.torch.join("checkpoints")
    model, loader = build(), Loader(range(1000)[job.replica :: job.replicas])
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[loader])
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            loss_of(model, sample := next(loader)).backward()
        if step.committed:
            note(sample=sample)
""")
first = Run("--local-hosts=2", TOTAL=20)
need(first.status == 0, "the first run failed", first)
second = Run("--local-hosts=2", TOTAL=40) if CONTROL else Run("--local-hosts=4", TOTAL=30)
if second.status == 1 and "Refusal" in second.output:
    conclude(False, "it was refused")
need(second.status == 0, "the second run failed", second)
used = Counter(each["sample"] for each in notes("sample"))
twice = sum(times > 1 for times in used.values())
missed = sum(sample not in used for sample in range(max(used)))
conclude(
    twice,
    f"exit 0; of {used.total()} samples read, {twice} were read twice; {missed} were passed over",
)
