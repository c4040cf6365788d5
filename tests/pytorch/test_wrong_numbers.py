"""Real jobs with wrong gradients, bad batches and new processes, beside plain PyTorch."""

import math
import shutil

import pytest

from tests.pytorch.conftest import TOP
from tests.pytorch.test_moves import command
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
    if trouble == "quiet after a restart":
        return 1.05 if job.replica == 1 and os.path.exists("died-1") and is_first_there() else 1.0
    if number < 5 or HOST != "node1" or trouble.split()[-1] not in ("nan", "spike"):
        return 1.0
    if (trouble.startswith("one") and os.path.exists("slipped")) or (has("briefly") and number > 5):
        return 1.0
    open("slipped", "w").close()
    return math.nan if trouble.endswith("nan") else 20.0

def is_first_there():
    with open("broken", "a+") as file:
        file.write(HOST + " "), file.seek(0)
        return file.read().split()[0] == HOST

if trouble == "wrong sum":
    from firstfault.torch.transport.averaging import Averager
    average, strikes = Averager.average, [7]

    def spoil(*arguments, **options):
        made = average(*arguments, **options)
        if job.step in strikes:
            made.gradients[0][0, 0], strikes[:] = 1e4, []
        return made

    Averager.average = spoil

class Log(list):
    state_dict = lambda self: {"steps": list(self)}
    load_state_dict = lambda self, state: self.__setitem__(slice(None), state["steps"])

(model, optimizer, scaler), log, weight = build(), Log(), 1.0
own = [type("Bare", (), {"state_dict": dict, "load_state_dict": id})()] if has("bare") else []
job.track(model, optimizer, scaler, counts, log, own=own)
for step in job.steps(math.inf if has("swaps") else 12, manual=True):
    with step:
        if step.number == 6 and job.replica == 1 and has("dies"):
            die_once()
        if step.number == 4 and job.replica == 0 and has("left alone"):
            die_once()
        if step.number == 15 and has("all die") and not job.generation:
            await_checkpoint(10)
            die_once()
        if has("swaps") and step.number == (60 if has("all die") else 11) and error(step.number) != 1:
            await_own_end()
        job.share(loss=backward(model, scaler, step.batch, error(step.number) * weight))
        counts.whole -= has("counts early")
        step.reduce()
        update(model, optimizer, scaler)
        if (trouble, HOST, step.number) == ("flipped weight", "node1", 7):
            model[0].weight.data[0, 0] += 1e9 if has("wrecks") else 1
        log.append(list(step.batches.values()))
        weight = 0.9 if has("untracked") and step.number == 3 else weight
    if step.committed:
        note(members=step.members, loss=step.shared["loss"], host=HOST)
    if has("swaps") and step.committed and until_whole(step, 60 if has("all die") else 6):
        break
    if has("untracked") and step.committed and view().parked:
        break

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


def test_beside_a_bare_loader_a_spike_is_told_of_and_a_lasting_one_costs_its_host(job):
    done = job(SCRIPT, "spike", "bare", "swaps", hosts=3)
    assert "times the usual. No twin can repeat that batch, so it is applied" in done.output
    (verdict,) = done.told("Verdict")
    assert (done.status, "ambiguous node1:" in verdict) == (0, True)


@pytest.mark.parametrize("trouble", ["nan", "spike"])
def test_a_replica_that_is_alone_holds_a_lasting_error_until_its_twin_is_back(job, trouble):
    done = train(job, trouble, "left alone", "swaps", hosts=2, flags=["--spares=2"])
    assert "only a twin can tell. The job waits for one" in done.output
    assert "WitnessError" not in done.output
    assert "node1" not in {step["host"] for step in done.steps[-2:]}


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


def test_status_tells_of_that_wait_and_a_stop_ends_it_with_a_checkpoint(run, tmp_path):
    text = (
        TOP
        + """
job.track(model, optimizer)
for step in job.steps(400):
    with step:
        if (step.number, job.replica) == (4, 0):
            os.kill(os.getpid(), signal.SIGSTOP)
        (model(torch.full([2], step.batch / 9)) * (1 if step.number < 7 else math.nan)).sum().backward()
"""
    )
    started = run("--elastic", "--local-hosts=2", script(tmp_path, text))
    until(lambda: "only a twin can tell" in started.output)
    until(lambda: "of step 7 may be wrong" in " ".join(command(started, "status").split()))
    command(started, "stop", "--yes")
    until(lambda: list(tmp_path.glob("checkpoints/*/step-7/shard-0")))


def test_a_patrols_ticket_names_a_checkpoint_from_before_the_error_and_that_is_kept(run, tmp_path):
    text = (
        "from firstfault.rank.numbers import review; review.PATROL_STEPS = 55"
        + TOP
        + """
job.track(model, optimizer)
for step in job.steps(4000):
    with step:
        if step.number == 54:
            await_checkpoint(50)
        if step.number == 190 and job.host == "node1":
            await_own_end()
        error = 1.05 if step.number > 60 and job.host == "node1" else 1
        (model(torch.tensor([1, math.sin(step.batch)])) * error).sum().backward()
        time.sleep(0.03)
"""
    )
    started = run("--elastic", "--local-hosts=3", script(tmp_path, text))
    until(lambda: started.told("Verdict") and list(tmp_path.glob("checkpoints/*/step-2??")))
    ticket = " ".join(command(started, "report", "--incident=1").split())
    assert "The evidence shows a fault of node1" in ticket and "rank 1 at step 110" in ticket
    assert "from step 56 on; the last checkpoint before that is of step 50" in ticket
    until(lambda: not list(tmp_path.glob("checkpoints/*/step-60")))
    assert list(tmp_path.glob("checkpoints/*/step-50/shard-0"))


def test_a_wrecked_update_in_one_of_two_replicas_costs_that_replica_and_not_the_job(job):
    done = train(job, "flipped weight", "wrecks", "swaps", hosts=2)
    (verdict,) = done.told("Verdict")
    assert "attributed node1:" in verdict and "has wrecked its weights" in done.output


def test_a_replica_that_stands_out_only_after_a_full_restart_does_not_do_so_by_design(job):
    done = job(SCRIPT, "quiet after a restart", "all die", "swaps", hosts=3)
    assert "computes wrong gradients: rank 1" in done.told("Verdict")[-1]
    assert (done.status, "unverified, since" in done.output) == (0, False)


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


def test_untracked_state_that_shows_only_later_calls_no_host_broken(run, tmp_path):
    text = (
        "from firstfault.rank.numbers import review; review.PATROL_STEPS = 10"
        + TOP
        + """
job.track(model, optimizer, counts)
seen = 0
for step in job.steps(math.inf, manual=True):
    with step:
        if (step.number, job.replica) == (3, 1):
            die_once()
        weight = 1 + 0.1 * (seen < step.number) * (counts.whole > 2)
        (model(torch.tensor([1, math.sin(step.batch)])) * weight).sum().backward()
        step.reduce()
        optimizer.zero_grad()
        counts.whole += step.number > 3 and len(step.members) == 3
    seen += step.committed
    time.sleep(0.03)
"""
    )
    started = run("--elastic", "--local-hosts=3", script(tmp_path, text))
    until(lambda: "computes wrong gradients" in " ".join(started.told("Verdict")))
    ticket = " ".join(command(started, "report", "--incident=2").split())
    assert "node1 computes wrong gradients" in ticket and "shows a fault" not in ticket
    assert "state that the script does not track" in ticket


@pytest.mark.parametrize("broken", ["node0", "node1"])
def test_two_replicas_that_differ_quietly_say_so_until_spares_have_decided(job, broken):
    done = job(
        """
        from firstfault.rank.numbers import review
        review.PATROL_STEPS = 8
        job.track(model, optimizer)
        for step in job.steps(math.inf):
            with step:
                is_wrong = step.number > 2 and job.host == sys.argv[1]
                job.share(wrong=float(is_wrong))
                (model(torch.tensor([1, math.sin(step.batch)])) * (1 + is_wrong / 20)).backward()
                time.sleep(0.05)
            is_whole = step.committed and len(step.members) == 2
            if is_whole and step.number > 2 and not step.shared["wrong"]:
                job.stop()
        """,
        broken,
        flags=["--spares=2"],
    )
    assert done.status == 0 and "WitnessError" not in done.output
    assert "unverified for now, since two replicas get different gradients" in done.output
    assert "unverified for now, since one replica trains alone" in done.output
    named = [line.split()[3] for line in done.told("Verdict")]
    assert named == ["node[0-1]:"] + ["node0:"] * (broken == "node0")
