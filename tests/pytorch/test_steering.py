"""An untracked number that steers training is told from one that is only logged."""

import sys
from argparse import Namespace
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks import steering  # noqa: E402
from tests.pytorch.test_resumes import RESTARTS  # noqa: E402

LOOP = """
def evaluate():
    total = 0
    for batch in data:
        total += model(batch).item()
    return total
for step in job.steps(99):
    loss = model(step.batch)
    loss.backward()
    {}
"""
NUMBERS = {"best", "worse", "limit", "total", "losses", "state.scale", "took"}


@pytest.mark.parametrize(
    ("lines", "found"),
    [
        ("worse = 0 if loss < best else worse + 1\nif worse > 3: job.stop()", {"best", "worse"}),
        ("if evaluate() > best: break", {"best"}),
        ("clip_grad_norm_(model.parameters(), limit)", {"limit"}),
        ("if worse: group['lr'] *= state.scale", {"worse", "state.scale"}),
        ("if sum(losses) > 1: scheduler.step()", {"losses"}),
        ("def clip(most): clip_grad_norm_(weights, most)\nclip(limit)", {"limit"}),
        ("def decay(): group['lr'] /= 2\nif worse > 3: decay()", {"worse"}),
        ("if loss < best: best = loss; print(best)", set()),
        ("losses.append(loss); total += loss\nif evaluate() > 1: job.stop()", set()),
        ("for each in losses:\n  if each > limit: break", set()),
        ("took += time.time() - began\nif took > 60: job.stop()", set()),
        ("if due:\n  with no_grad(): total = evaluate()\n  scheduler.step(total)", set()),
        ("if due:\n  total = 0\n  for x in data: total += x\n  if total < 1: break", set()),
        ("def test():\n  state.scale = evaluate()\n  scheduler.step(state.scale)", set()),
        ("if due: total = evaluate()\nscheduler.step(total)", {"total"}),
        ("if due: total = evaluate()\nelse: scheduler.step(total)", {"total"}),
        ("limit = limit / 2\nclip_grad_norm_(weights, limit)", {"limit"}),
        ("total = 0\nif due: total = best\nscheduler.step(total)", {"best"}),
        ("losses[0] = loss\nscheduler.step(sum(losses))", {"losses"}),
    ],
)
def test_only_what_leads_to_an_update_or_the_loops_end_steers(lines, found):
    source = LOOP.format(lines.replace("\n", "\n    "))
    assert steering.names_in(source) & NUMBERS == found


@pytest.mark.parametrize(
    "source",
    [
        "worse = 0\nfor step in steps:\n  if worse: job.stop()",
        "for _ in job.phases(items):\n  worse = 0\n  for step in job.steps(9):\n    if worse: break",
        "for _ in job.phases(items):\n  worse = 0\n  for _ in job.steps(9): pass\n  rate.step(worse)",
    ],
)
def test_one_that_is_set_before_the_jobs_loop_lasts_from_step_to_step(source):
    assert "worse" in steering.names_in(source)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads only the running files")
def test_so_does_a_number_that_only_another_file_uses():
    assert "limit" in steering.names_in("from utilities import clip" + LOOP.format("clip(limit)"))


PATIENCE = """
    best, worse, lowest, losses = math.inf, 0, math.inf, []
    job.track(model, optimizer)
    for step in job.steps(16):
        with step:
            restart_in(step, 13, saved=10)
            model(torch.rand(2) + step.batch).sum().backward()
        if not step.committed:
            continue
        losses.append(score := abs(job.step - 8.0))
        if score < lowest:
            print(lowest := score)
        best, worse = min(best, score), 0 if score < best else worse + 1
        if worse >= 7:
            job.stop()
"""


@pytest.mark.job
@pytest.mark.parametrize(
    ("acts", "status", "said"),
    [
        ("job.stop()", 1, "step 10 leaves `best`, `worse` otherwise"),
        ("print()", 0, "step 10 gives the same update"),
    ],
)
def test_a_restart_that_has_lost_a_patience_count_is_refused_unless_that_is_only_logged(
    job, acts, status, said
):
    done = job(RESTARTS + PATIENCE.replace("job.stop()", acts), flags=["--no-sit-out"])
    assert done.status == status and said in done.output


@pytest.mark.parametrize(
    ("test", "steers"),
    [
        ("args.patience", False),
        ("'--patient' in sys.argv", False),
        ("not args.patience", True),
        ("is_late", True),
        ("job.step > 100", True),
    ],
)
def test_a_branch_that_the_settings_rule_out_steers_nothing(test, steers):
    source = f"""
for step in job.steps(1000):
    if {test}:
        if worse > 3:
            job.stop()
    is_late = step.number > 100
"""
    values = {"args": Namespace(patience=0), "sys": sys, "is_late": False}
    values["job"] = SimpleNamespace(step=0)
    assert ("worse" in steering.names_in(source, values=values)) == steers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dict may change unseen")
def test_so_does_one_that_a_setting_in_a_dict_rules_out():
    source = LOOP.format("if config['patience']:\n        if worse > 3: job.stop()")
    assert "worse" not in steering.names_in(source, values={"config": {"patience": 0}})


class _ByKey(dict):
    __getattr__ = dict.__getitem__


@pytest.mark.parametrize(
    "args",
    [_ByKey(limits=1), Namespace(limits=torch.ones(2))],
    ids=["a missing attribute raises KeyError", "no truth value"],
)
def test_a_condition_that_cannot_be_worked_out_keeps_its_branch(args):
    source = "if args.limits:\n    job.stop(waited)"
    assert "waited" in steering.names_in(source, values={"args": args})
