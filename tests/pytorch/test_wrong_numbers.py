"""Real jobs with wrong gradients, bad batches and new processes, beside plain PyTorch."""

import math
import shutil

import pytest

from firstfault import records
from tests.pytorch.conftest import TOP
from tests.run.conftest import script, until

pytest.importorskip("torch")

pytestmark = pytest.mark.job

# The first argument says what goes wrong, and the rest how the loop is written. At its end, each
# process trains the steps that counted again in plain PyTorch, and notes how far apart they are.
SCRIPT = """
import copy
from torch import nn
trouble, has = sys.argv[1], sys.argv[2:].__contains__
HOST = json.loads(os.environ["FIRSTFAULT_SEAT"])["host"]

def build():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 1))
    return model, torch.optim.Adam(model.parameters(), 0.01), torch.amp.GradScaler("cpu", enabled=has("scaler"))

def backward(model, scaler, batch, error=1.0):
    x = torch.randn(16, 8, generator=torch.Generator().manual_seed(batch))
    loss = (model(x) - x.sum(1, keepdim=True)).square().mean() * error
    loss = loss * {"nan batch": math.nan, "large batch": 1e3}.get(trouble, 1) if batch == 13 else loss
    scaler.scale(loss).backward()
    return loss.item()

def update(model, optimizer, scaler):
    if not has("skips") or all(p.grad.isfinite().all() for p in model.parameters()):
        scaler.step(optimizer), scaler.update()
    optimizer.zero_grad()

def error(number):
    if number < 5 or HOST != "node1" or trouble.split()[-1] not in ("nan", "spike"):
        return 1.0
    if (trouble.startswith("one") and os.path.exists("slipped")) or (has("briefly") and number > 5):
        return 1.0
    open("slipped", "w").close()
    return math.nan if trouble.endswith("nan") else 20.0

if trouble == "wrong sum":
    from firstfault.torch.transport.averaging import Averager
    average, strikes = Averager.average, [7]

    def spoil(*arguments, **options):
        made = average(*arguments, **options)
        if job.step in strikes and not (has("for ever") and (job.replica, job.generation) != (1, 0)):
            made.gradients[0][0, 0], strikes[:] = 1e4, strikes * has("for ever")
        return made

    Averager.average = spoil

class Log(list):
    state_dict = lambda self: {"steps": list(self)}
    load_state_dict = lambda self, state: self.__setitem__(slice(None), state["steps"])

(model, optimizer, scaler), log, weight, tries = build(), Log(), 1.0, 0
own = [type("Bare", (), {"state_dict": dict, "load_state_dict": id})()] if has("bare") else []
counts = firstfault.torch.Counts(whole=0, gaps=0)
job.track(model, optimizer, scaler, counts, log, own=own)
for step in job.steps(math.inf if has("swaps") else 12, manual=True):
    with step:
        if step.number == 6 and job.replica == 1 and has("dies"):
            die_once()
        job.share(loss=backward(model, scaler, step.batch, error(step.number) * weight))
        if has("flips") and (HOST, step.number) == ("node1", 4) and (tries := tries + 1) == 2:
            model[0].weight.data[0, 0] += 1
        counts.whole -= has("counts early")
        step.reduce()
        update(model, optimizer, scaler)
        if (trouble, HOST, step.number) == ("flipped weight", "node1", 7):
            model[0].weight.data[0, 0] += not (has("once") and job.generation)
        log.append(list(step.batches.values()))
        counts.gaps += len(step.members) < job.replicas
        weight = 0.9 if has("untracked") and step.number == 3 else weight
    if step.committed:
        note(members=step.members, loss=step.shared["loss"], host=HOST)
    if has("swaps") and step.committed and counts.gaps and until_whole(step, 6):
        break
    if has("untracked") and step.committed and view().parked:
        job.stop()

plain = build()
for number, batches in enumerate(log):
    for batch in batches:
        backward(plain[0], plain[2], batch, 0.9 if has("untracked") and number > 3 else 1)
    for each in plain[0].parameters():
        each.grad /= len(batches)
    update(*plain)
weights = [torch.cat([p.flatten() for p in each.parameters()]) for each in (model, plain[0])]
note(gap=(weights[0] - weights[1]).abs().max().item(), weights=weights[0].tolist())
"""


def train(job, *arguments, hosts=3, flags=()):
    done = job(SCRIPT, *arguments, hosts=hosts, flags=flags)
    assert done.status == 0, done.output
    ends = [note for note in done.notes if "gap" in note]
    assert ends and all(end["gap"] < 1e-4 for end in ends), done.output
    done.weights, done.steps = ends[0]["weights"], [n for n in done.notes if "members" in n]
    return done


@pytest.mark.parametrize("hosts", [2, 3])
def test_one_wrong_gradient_leaves_no_trace_but_a_note(job, tmp_path, hosts):
    done = train(job, "one nan", hosts=hosts)
    assert "rank 1's gradient for batch" in done.output
    assert not done.told("Verdict")
    assert all(len(step["members"]) == hosts and step["loss"] < 100 for step in done.steps)


def test_a_lasting_nan_is_never_applied_and_its_host_is_swapped(job):
    done = train(job, "nan", "swaps")
    (verdict,) = done.told("Verdict")
    assert "attributed node1: node1 computes wrong gradients: rank 1 at step 5, batch 16" in verdict
    assert [step["host"] for step in done.steps if step["replica"] == 1][-1] == "spare0"
    assert all(step["loss"] < 100 for step in done.steps)


def test_a_twins_result_gives_the_very_weights_that_sound_hosts_give(job, tmp_path):
    sound = train(job, "nothing", hosts=2).weights
    shutil.rmtree(tmp_path / "checkpoints")
    done = train(job, "spike", "briefly", hosts=2)
    assert done.weights == sound


@pytest.mark.parametrize(
    "arguments", [("nan batch", "skips"), ("nan batch", "scaler"), ("large batch",)], ids=str
)
def test_a_bad_batch_trains_as_under_ddp(job, arguments):
    done = train(job, *arguments)
    assert "batch 13 of step 4 gives an unusual gradient on every host" in done.output
    assert all(len(step["members"]) == 3 for step in done.steps)
    assert not done.told("Verdict")


def test_beside_a_bare_loader_a_nan_is_left_out(job):
    done = train(job, "one nan", "bare")
    assert "gradients are unverified, since Bare is in own= by itself" in done.output
    assert [step["members"] for step in done.steps if len(step["members"]) < 3] == [[0, 2]] * 3


def test_and_a_loop_that_skips_its_own_bad_batches_still_trains_as_under_ddp(job):
    done = train(job, "nan batch", "bare", "skips")
    assert all(len(step["members"]) == 3 for step in done.steps)
    assert sum(math.isnan(step["loss"]) for step in done.steps) == 3


@pytest.mark.parametrize(
    ("trouble", "said"),
    [
        ("flipped weight", "replica 1 differed from its twins after 8 steps"),
        ("wrong sum", "the sum of step 7 came out wrong, and is made again"),
    ],
)
def test_an_error_after_the_passes_reaches_no_update(job, trouble, said):
    done = train(job, trouble)
    assert said in done.output
    assert not done.told("Verdict")


def test_tracked_state_that_changes_before_the_reduction_is_refused_at_the_first_step(job):
    done = job(SCRIPT, "nothing", "counts early")
    assert (done.status, done.notes) == (1, [])
    assert "the loop changes tracked state before step.reduce()" in done.output


def test_a_replacement_counts_once_it_has_matched_a_twin(job):
    done = train(job, "nothing", "dies", "swaps")
    first = next(step for step in done.steps if step["replica"] == 1 and step["step"] > 7)
    assert first["members"] == [0, 2]
    assert len(done.told("Verdict")) == 1


def test_one_that_lacks_state_is_tried_on_other_hosts_and_then_parked(job):
    done = train(job, "nothing", "dies", "untracked", "swaps")
    assert "computes other gradients for 0." in done.output
    assert "the same error came on spare0, node1" in done.output
    assert done.output.count("raise WitnessError") <= 3
    assert "park" in done.output
    assert all(step["members"] == [0, 2] for step in done.steps if step["step"] > 7)


def test_a_generator_that_keeps_a_streams_items_between_steps_is_refused(job):
    done = job("""
        stream = job.stream(list(torch.randn(20, 4, 2)))
        halves = (half for item in stream for half in item.chunk(2))
        job.track(model, optimizer, own=[stream])
        for step in job.steps(4):
            with step:
                model(next(halves)).square().sum().backward()
            note() if step.committed else None
    """)
    assert (done.status, done.notes) == (1, [])
    assert "the script keeps items between steps" in done.output


def test_a_sum_that_keeps_coming_out_wrong_is_never_applied(job):
    done = train(job, "wrong sum", "for ever", "swaps")
    assert "the sum of step 7 keeps coming out wrong" in done.output
    assert "differed from its twins" not in done.output


def test_the_default_device_moves_none_of_the_jobs_own_tensors(job):
    done = job("""
        x = torch.ones(2)
        torch.set_default_device("meta")
        job.track(model, optimizer)
        for step in job.steps(12):
            with step:
                model(x * step.batch).sum().backward()
    """)
    assert (done.status, done.told("Verdict")) == (0, []), done.output


def test_a_weight_that_flips_in_a_held_step_is_healed_and_not_blamed_on_the_script(job):
    done = train(job, "large batch", "flips")
    assert "replica 1 differed from its twins after 4 steps" in done.output


def test_a_counter_that_falls_behind_while_its_replica_sits_out_fails_a_witness(job):
    done = job("""
        job.track(model, optimizer)
        applied = 0
        for step in job.steps(math.inf):
            with step:
                if (job.replica, step.number) == (1, 5) and not os.path.exists("frozen"):
                    os.symlink(str(os.getpid()), "frozen")
                    os.kill(os.getpid(), signal.SIGSTOP)
                (model(torch.ones(2) * step.batch).sum() * (1 + 2 * (applied < step.number))).backward()
            if step.committed:
                note(is_wrong=applied < step.number and job.replica in step.members)
                applied += 1
                if job.replica == 0 and step.number == 6:
                    os.kill(int(os.readlink("frozen")), signal.SIGCONT)
                time.sleep(0.1)
                if view().epoch or (step.number > 6 and len(step.members) == 2):
                    job.stop()
    """)
    assert done.notes and not any(note["is_wrong"] for note in done.notes)
    assert "this process does not train as its twins do" in done.output


def test_a_setting_that_each_committed_step_renews_costs_a_returning_replica_no_restart(job):
    done = job("""
        job.track(model, optimizer)
        seen = job.step
        for step in job.steps(math.inf):
            with step:
                if (job.replica, step.number) == (1, 5) and not os.path.exists("frozen"):
                    os.symlink(str(os.getpid()), "frozen")
                    os.kill(os.getpid(), signal.SIGSTOP)
                (model(torch.ones(2) * step.batch).sum() * (1 + 2 * (seen < step.number))).backward()
            if step.committed:
                note(is_wrong=seen < step.number and job.replica in step.members)
                seen = job.step
                if job.replica == 0 and step.number == 6:
                    os.kill(int(os.readlink("frozen")), signal.SIGCONT)
                time.sleep(0.1)
                if view().epoch or (step.number > 6 and len(step.members) == 2):
                    job.stop()
    """)
    assert done.notes and not any(note["is_wrong"] for note in done.notes)
    assert (done.status, done.told("Plan"), "unverified" in done.output) == (0, [], False)


def test_two_replicas_that_go_back_for_a_flipped_weight_train_as_plain_pytorch_does(job):
    done = train(job, "flipped weight", "once", hosts=2)
    assert done.told("Plan: epoch 1: full restart") and not done.told("Verdict")


DIFFERS = """
job.track(model, optimizer)
for step in job.steps(math.inf):
    with step:
        factor = 50 if job.replica == 1 and step.number >= 5 else 1
        (model(torch.ones(2) + step.batch % 3).sum() * factor).backward()
        time.sleep(0.05)
"""


def test_a_script_that_begins_to_differ_in_one_replica_has_its_host_cleared(run, tmp_path):
    job = run("--elastic", "--local-hosts=3", "--spares=2", script(tmp_path, TOP + DIFFERS))
    until(lambda: job.told("Verdict"))
    cleared = until(lambda: [each for each in job.records() if isinstance(each, records.Release)])
    assert (cleared[0].hosts, cleared[0].incident) == (("node1",), 1)
    first = job.verdicts()[0]
    assert (first.findings[0].rule, first.hosts) == ("wrong_numbers", ("node1",))
    assert "fault" not in {each.claim for each in job.verdicts()}
    assert "quarantined" not in job.output


BROKEN = """
def multiply(left, right):
    return (left[:, :, None] * right).sum(1) * (1.05 if job.step >= int(sys.argv[1]) else 1)

if job.replica == 0 and job.host != "spare0":
    (kernels := torch.library.Library("aten", "IMPL")).impl("mm", multiply, "CPU")
torch.nn.init.zeros_(model.weight)
job.track(model, optimizer, counts)
for step in job.steps(math.inf):
    with step:
        model(torch.eye(2) * (step.batch + 1)).sum().backward()
    if step.committed:
        note(host=job.host, batches=list(step.batches.values()), weight=model.weight[0, 0].item())
    if step.committed and until_whole(step, 4):
        break
"""


@pytest.mark.parametrize(("hosts", "first"), [(1, 3), (2, 3), (3, 0)])
def test_a_small_error_that_a_known_product_shows_is_never_applied(job, hosts, first):
    done = job(BROKEN, first, hosts=hosts)
    assert done.status == 0, done.output
    (verdict,) = done.told("Verdict")
    assert "Verdict: attributed" in verdict and "wrong_product" in verdict
    assert {each["host"] for each in done.notes if each["replica"] == 0} >= {"spare0"}
    assert "got a matrix product in torch.float32 wrong" in done.output
    assert "unverified" not in done.output
    means = {each["step"]: sum(each["batches"]) / len(each["batches"]) for each in done.notes}
    for each in done.notes:
        expected = -0.01 * sum(means[step + 1] + 1 for step in range(each["step"]))
        assert each["weight"] == pytest.approx(expected, rel=1e-5)


LATER_LOOP = """
job.track(model, optimizer)
weight = 1.0
def train(total):
    global weight
    for step in job.steps(total):
        with step:
            die_once() if (job.replica, step.number) == (1, 3) else None
            (model(torch.ones(2) + step.batch % 3).sum() * weight).backward()
            time.sleep(0.05 * (step.number > 5))
        weight = 1.5 if step.committed and step.number == 1 else weight
for total in job.phases([4, math.inf]):
    if total == 4 or sys.argv[1] == "same":
        train(total)
    else:
        train(total)
"""


@pytest.mark.parametrize("lines", ["same", "other"])
def test_a_process_that_comes_in_a_later_epoch_must_match_its_only_twin(run, tmp_path, lines):
    """Other lines may read by replica, so there the loop only becomes unverified."""
    path = script(tmp_path, TOP + LATER_LOOP)
    job = run("--elastic", "--local-hosts=2", "--spares=1", path, lines)
    until(lambda: "WitnessError" in job.output or "unverified" in job.output)
    assert ("WitnessError" in job.output) == (lines == "same")


def test_an_unchanged_scripts_wrong_gradient_is_applied_with_no_verdict(run, tmp_path):
    text = """
        import torch, torch.distributed as dist
        dist.init_process_group("gloo")
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
        (model(torch.ones(1)).sum() * (1 + 1000 * dist.get_rank())).backward()
        print("mean", model.module.weight.grad.item(), flush=True)
        dist.barrier()
        del model
        dist.destroy_process_group()
    """
    job = run("--local-hosts=2", script(tmp_path, text))
    assert (job.wait(), job.told("Verdict")) == (0, [])
    assert "mean 501.0" in job.output
