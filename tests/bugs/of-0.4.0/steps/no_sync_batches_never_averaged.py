"""No fault. Each replica is two ranks under DDP with `gradient_as_bucket_view=True`. Under a global
batch, the script syncs only in the last pass of each round, with `no_sync` before it. firstfault
takes DDP's own rebuilding of its buckets for an edit, and sets each earlier batch's gradient aside.
DDP so averages only the last batch. The two ranks train different models from then on, in silence.

It passes if the weights are plain PyTorch's, or if the script is refused before a wrong update.
--masked: no bucket views, but the script zeroes a pruned row's gradient after each pass.
--control: neither.
"""

import sys

from trial import Run, conclude, need, script

script(
    """
    from contextlib import nullcontext
    N, STEPS, FORM = 8, 20, "" if CONTROL else os.environ["FORM"]
    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)

    def backward(model, inner, batch, rank, share=1.0):
        (loss_of(model, 2 * batch + rank) * share).backward()
        if FORM == "masked":
            inner[0].weight.grad[3] = 0

    def plain():
        model = build()
        optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
        for number in range(STEPS):
            for batch in range(number * N, number * N + N):
                for rank in 0, 1:
                    backward(model, model, batch, rank, 0.5 / N)
            optimizer.step()
            optimizer.zero_grad()
            yield nn.utils.parameters_to_vector(model.parameters()).detach()

    wanted = list(plain())
    model = nn.parallel.DistributedDataParallel(build(), gradient_as_bucket_view=FORM == "views")
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)

    def forward_and_backward(batches, count):
        for at, batch in enumerate(batches, 1):
            with nullcontext() if at == count else model.no_sync():
                backward(model, model.module, batch, dist.get_rank())

    def gaps():
        own = nn.utils.parameters_to_vector(model.parameters()).detach()
        dist.broadcast(first := own.clone(), 0)
        return {"gap": (own - wanted[job.step - 1]).abs().max().item(), "apart": (own - first).abs().max().item()}

    job.track(model, optimizer)
    while step := job.begin(STEPS, global_batches=N):
        for batches in step.rounds():
            forward_and_backward(iter(batches), len(batches))
        if job.reduce(step):
            optimizer.step()
            optimizer.zero_grad()
            job.end(step)
            note(step=step.number, **gaps())
    """
)
form = "masked" if "--masked" in sys.argv else "views"
run = Run("--local-hosts=2", "--nproc-per-node=2", "--tp=2", limit_s=150, FORM=form)
seen = run.notes("gap")
wrong = [each for each in seen if each["gap"] > 1e-9]
refused = run.lines("RefusalError:")
need(wrong or refused or (run.status == 0 and seen), "the job neither trained nor was refused", run)
conclude(
    wrong,
    f"the job exited {run.status}; from step {wrong[0]['step']} its weights are not plain PyTorch's, "
    f"and a replica's two DDP ranks end {max(each['apart'] for each in seen[-4:]):.3g} apart"
    if wrong
    else refused[0]
    if refused
    else "the weights are plain PyTorch's at every step",
)
