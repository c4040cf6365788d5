"""A model whose gradients are all sparse (`flat`: all in reduce's `buffers`) tracks everything.

Replica 1 is away at the checkpoint of step 10, and the job is restarted at step 13.
--control: dense gradients in `.grad`, with the same faults.
"""

from trial import WORDS, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    how, CONTROL = "dense" if CONTROL else os.environ["HOW"], False
    torch.manual_seed(0)
    model, flat = nn.Embedding(32, 8, sparse=how == "sparse"), torch.zeros(32, 8)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)
    for step in job.steps(20, manual=True):
        with step:
            a, b = torch.randint(32, (2, 16), generator=torch.Generator().manual_seed(step.batch))
            ((model(a) * model(b)).sum(1) - 1).abs().mean().backward()
            if (job.replica, step.number) == (1, 7) and once("freeze"):
                freeze(40)
            restart_once(job, step, 13)
            if how == "flat":
                flat += model.weight.grad
                model.weight.grad = None
                step.reduce(buffers=[flat])
                model.weight.grad = flat.clone()
                flat.zero_()
            else:
                step.reduce()
            optimizer.step()
            optimizer.zero_grad()
""")
run = Run("--local-hosts=3", HOW="flat" if "flat" in WORDS else "sparse")
need(run.said("resuming from") and run.said("sits out"), "the faults did not come", run)
need(run.status == 0 or run.said("RefusalError"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('RefusalError') or run.said('update')}")
