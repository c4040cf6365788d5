"""Under --pp 2, `start_from` loads a model that does not fit, and the job exits 0 with no word.

The export is of four layers, from a job of one stage. Each stage of the second job is an
`nn.Sequential` of its two layers, which numbers them from 0, so both get layers 0 and 1. With
--shorter the stages keep the layers' names, but the model has only two: the rest are dropped, which
--pp 1 refuses. There is no fault. In the control the stages have all four, under their names.
"""

import sys

from trial import CONTROL, Run, conclude, need, script

script("""
    from collections import OrderedDict
    start = firstfault.torch.StartFrom("export", step=0, keys={"optimizer": None})
    job = firstfault.torch.join(f"saved-{RUN}", start_from=start if RUN == 2 else None)
    torch.manual_seed(RUN)
    layers, how = [nn.Linear(8, 8) for _ in range(4)], os.environ["HOW"]
    own = {"whole": range(4), "shorter": [job.stage]}.get(how, [2 * job.stage, 2 * job.stage + 1])
    named = OrderedDict((str(at), layers[at]) for at in own)
    model = nn.Sequential(*named.values()) if how == "renumbered" else nn.Sequential(named)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)
    if RUN == 2:
        note(layers={at: summary(layers[at]) for at in own})
    for step in job.steps(4):
        with step:
            loss_of(model, step.batch).backward()
    if RUN == 1:
        note(layers={at: summary(layers[at]) for at in own})
        job.export("export")
""")
first = Run("--local-hosts=2", HOW="whole")
need(first.status == 0, "the first job failed", first)
how = "named" if CONTROL else "shorter" if "--shorter" in sys.argv else "renumbered"
second = Run("--local-hosts=2", "--nproc-per-node=2", "--pp=2", HOW=how)
print(second.output[-1000:])
if second.is_refused and not CONTROL:
    conclude(False, "the second job was refused")
need(second.status == 0, "the second job failed", second)
exported = {value: at for at, value in first.last("layers").items()}
got = {at: exported.get(v) for each in second.notes("layers") for at, v in each["layers"].items()}
conclude(
    got != {at: at for at in "0123"},
    f"the job exited 0, and its layers began as these of the export: {dict(sorted(got.items()))}",
)
