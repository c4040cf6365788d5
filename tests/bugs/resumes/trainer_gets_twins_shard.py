"""A trainer with a `step` method holds its replica's indices, which each epoch's opening works out.

The job is restarted in epoch 2 (`kill`: replica 1 is killed). No sample may count twice in an epoch.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    KILL, N = os.environ["KILL"] == "1", 20

    class Trainer:
        def __init__(self):
            self.model = build()
            self.optimizer = torch.optim.SGD(self.model.parameters(), 0.01)

        def set_epoch(self, epoch):
            order = torch.randperm(2 * N, generator=torch.Generator().manual_seed(epoch))
            self.indices = order[job.replica :: job.replicas].tolist()

        def step(self, number):
            loss_of(self.model, index := self.indices[number % N]).backward()
            return index

    N = 150 if KILL else N
    trainer = Trainer()
    job.track(trainer.model, trainer.optimizer)
    for epoch in job.phases(range(1, 3)):
        trainer.set_epoch(epoch)
        for step in job.steps(N * epoch):
            with step:
                index = trainer.step(step.number)
                if not KILL:
                    restart_once(job, step, 27)
                elif epoch == 2:
                    time.sleep(0.15)
                    if not CONTROL and job.replica == 1 and step.number == N + 5 and once("kill"):
                        kill()
            if step.committed and job.replica in step.members:
                note(index=index, replica=job.replica, step=step.number, epoch=epoch, g=job.generation)
""")
run = Run("--local-hosts=2", "--spares=1", KILL=int("kill" in WORDS))
need(run.status == 0, "the job did not finish", run)
last = {(n["step"], n["replica"]): n["index"] for n in notes("index") if n["epoch"] == 2}
twice = len(last) - len(set(last.values()))
conclude(
    twice,
    f"exit 0; {twice} of epoch 2's {len(last)} batches were trained twice; "
    f"{sum(n['g'] > 0 for n in notes('index'))} batches by new processes",
)
