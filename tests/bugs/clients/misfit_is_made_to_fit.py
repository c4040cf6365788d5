"""A rerun's script does not fit its checkpoint, and PyTorch's own load_state_dict would raise.
It must be refused, or train as the new script says.

`buffer` (default): a diffusion model's table of noise has 100 rows in place of 1,000.
`group`: the optimizer now leaves out the backbone's group, so as to train only the head.
--control: the second script gets an empty folder.
"""

from trial import WORDS, Run, conclude, need, script

script("""
    form, is_rerun = os.environ["FORM"], os.environ["RUN"] == "2"
    job = firstfault.torch.join("empty" if CONTROL and is_rerun else "checkpoints")
    model = build()
    rows = 100 if is_rerun and form == "buffer" else 1000
    model.register_buffer("noise", torch.linspace(0, 1, rows))
    groups = [{"params": model[0].parameters()}, {"params": model[2].parameters()}]
    optimizer = torch.optim.SGD(groups[1:] if is_rerun and form == "group" else groups, 0.05)
    job.track(model, optimizer, ignore=["backbone"])
    backbone = model[0].weight.detach().clone()
    for step in job.steps(20 if is_rerun else 10):
        with step:
            (loss_of(model, step.batch) * (1 + model.noise[step.batch % rows])).backward()
    note(rows=len(model.noise), top=model.noise[rows - 1].item(), groups=len(optimizer.param_groups),
         moved=(model[0].weight - backbone).abs().max().item())
""")
form = (WORDS or ["buffer"])[0]
first = Run("--local-hosts=2", FORM=form)
need(first.status == 0, "the first run failed", first)
run = Run("--local-hosts=2", FORM=form)
if run.status == 1 and run.said("RefusalError"):
    conclude(False, run.said("RefusalError"))
need(run.status == 0, "the rerun failed", run)
got = run.notes("rows")[0]
if form == "buffer":
    conclude(
        got["rows"] != 100,
        f"exit 0; the table of 100 rows has {got['rows']}, and its row 99 is {got['top']:.3f} of 1",
    )
conclude(
    got["moved"],
    f"exit 0; the optimizer of 1 group has {got['groups']}; the backbone moved by {got['moved']:.3f}",
)
