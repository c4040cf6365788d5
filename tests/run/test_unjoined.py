"""An elastic job whose script trains without `join` ends at its start, and blames no host."""

import pytest

from tests.run.conftest import needs_torch, script

pytestmark = [pytest.mark.job, needs_torch]

STOCK = """
    import itertools, sys, torch
    model = torch.nn.Linear(2, 1)
    if "imports" in sys.argv:
        import firstfault.torch
    if "ddp" in sys.argv:
        torch.distributed.init_process_group("gloo")
        model = torch.nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for step in range(3) if "imports" in sys.argv else itertools.count():
        model(torch.ones(2)).sum().backward()
        optimizer.step()
    if "joins" in sys.argv:
        job = firstfault.torch.join(sys.argv[0] + ".checkpoints")
        job.track(model, optimizer)
        for step in job.steps(1):
            with step:
                model(torch.ones(2)).sum().backward()
"""


@pytest.mark.parametrize(("hosts", "form"), [(2, "ddp"), (1, "ddp"), (1, "imports")])
def test_a_script_that_trains_without_join_is_refused(run, tmp_path, hosts, form):
    job = run("--elastic", f"--local-hosts={hosts}", script(tmp_path, STOCK), form)
    assert (job.wait(), job.told("Verdict"), job.told("Plan")) == (1, [], [])
    assert "without calling firstfault.torch.join()" in job.told("the job has failed")[0]


def test_one_that_tries_its_optimizer_before_it_joins_is_not(run, tmp_path):
    assert run("--elastic", script(tmp_path, STOCK), "imports", "joins").wait() == 0
