"""With a standby, a fault changes neither what is trained, nor any step but the one in flight."""

import pytest

pytest.importorskip("torch")

from tests.pytorch.test_global_batches import SCRIPT as SHARED
from tests.pytorch.test_global_batches import STATEFUL

pytestmark = pytest.mark.job

# One batch for each replica. Each process ends by training the batches that counted in plain
# PyTorch, as the lowest of them noted.
SCRIPT = """
import copy, time
import torch.distributed as dist
from torch import nn
from cues import cue, dawdle, has
from firstfault.rank.numbers import review
review.PATROL_STEPS = 8
torch.set_default_dtype(torch.float64)
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Dropout(0.2), nn.Tanh(), nn.Linear(16, 1))
plain = copy.deepcopy(model)
optimizer, plain_optimizer = (torch.optim.Adam(each.parameters(), 0.01) for each in (model, plain))
torch.manual_seed(job.replica)

def backward(model, batch, scale):
    if not has("unseeded"):
        torch.manual_seed(batch)
    x = torch.randn(8, 8, generator=torch.Generator().manual_seed(batch))
    x = x.chunk(dist.get_world_size())[dist.get_rank()]
    dist.all_reduce(mean := x.mean())
    loss = (model(x) - x.sum(1, keepdim=True) - mean).square().mean()
    (loss * scale).backward()
    return loss

job.track(model, optimizer, counts, own=[own := firstfault.torch.Counts(batches=0)])
for step in job.steps(int(sys.argv[1]), manual=not has("automatic")):
    stood_by = job.stands_by
    with step:
        cue("top", step.number)
        own.batches += 1
        is_broken = has(f"wrong {job.host}") and step.number >= 3
        job.share(loss=backward(model, step.batch, 1.05 if is_broken else 1.0))
        if has("timed"):
            time.sleep(2.5 if job.host == "spare0" and step.number >= 5 else 0.5)
        cue("pass", step.number)
        if not has("automatic"):
            step.reduce()
            cue("update", step.number)
            optimizer.step(), optimizer.zero_grad()
    if dist.get_rank() == 0 and not step.is_warm_up:
        note(number=step.number, committed=step.committed, batches=list(step.batches.values()),
             members=list(step.members), batch=step.batch, stood_by=stood_by, leads=job.leads,
             host=job.host, generation=job.generation, replicas=job.replicas)
    if step.committed:
        dawdle(0.5)
        if is_broken and step.number == 14:
            await_own_end()

lines = [json.loads(line) for line in open("notes").read().split("\\n")[:-1]]
trained = {each["number"]: each["batches"] for each in lines if each.get("committed")}
for _, batches in sorted(trained.items()):
    for batch in batches:
        backward(plain, batch, 1 / len(batches))
    plain_optimizer.step(), plain_optimizer.zero_grad()
gap = max((a - b).abs().max().item() for a, b in zip(model.parameters(), plain.parameters()))
note(gap=gap, used=job.batches, own=own.batches)
"""


# Resets a rank's links to its twins, as a switch that restarts does.
CUTS = """
import cues, socket
def cut():
    for node in job._runtime.latest_group().backend._nodes:
        if node.parent:
            node.parent._sock.shutdown(socket.SHUT_RDWR)
cues.ACTS["cut"] = cut
"""


@pytest.fixture
def train(job):
    def start(text, *arguments, dp=2, standby=1, shards=1, flags=(), is_exact=True):
        flags = [f"--spares={standby * shards + 2}", f"--standby={standby}", *flags]
        done = job(CUTS + text, *arguments, hosts=dp * shards, flags=flags)
        assert done.status == 0 and "unverified, since" not in done.output
        done.ends = [note for note in done.notes if "gap" in note]
        assert [end["gap"] < 1e-12 for end in done.ends] == [is_exact] * (dp + standby) * shards
        done.named = [line.split()[3].strip(":") for line in done.told("Verdict")]
        return done

    return start


def steps_of(done):
    """The batches of each step in the final state. Each was trained once, and none was skipped."""
    steps = {each["number"]: each["batches"] for each in done.notes if each.get("committed")}
    used = sorted(batch for batches in steps.values() for batch in batches)
    assert used == [*range(done.ends[0]["used"])]
    return steps


def short(done, dp):
    sizes = {number: len(batches) for number, batches in steps_of(done).items()}
    assert max(sizes.values()) == dp
    return {number for number, size in sizes.items() if size < dp}


def held(done):
    return {each["number"] for each in done.notes if each.get("committed") is False}


def test_a_standby_takes_the_seat_in_the_next_step_and_the_lost_replica_returns_to_stand_by(
    train, tmp_path
):
    done = train(SCRIPT, 32, "kill:pass:0:3", "await:top:1:6")
    assert short(done, 2) == {3}
    assert held(done).isdisjoint(range(12, 32))  # by no patrol or checkpoint
    last = [each for each in done.notes if each.get("number") == 31]
    assert [each["members"] for each in last] == [[1, 2]] * 3
    assert {each["replica"]: each["stood_by"] for each in last} == {0: True, 1: False, 2: False}
    committed = [each for each in done.notes if each.get("committed")]
    assert all(each["replica"] in each["members"] for each in committed if each["leads"])
    assert {each["replicas"] for each in committed} == {2}
    assert sum(end["own"] for end in done.ends) == done.ends[0]["used"]
    assert list(tmp_path.glob("checkpoints/**/*30/next-0"))


def test_a_shadow_covers_for_the_only_seated_replica(train):
    done = train(SCRIPT, 12, "automatic", "kill:pass:0:3", dp=1)
    assert not short(done, 1) and done.told("replica 0 sits out")


def test_freezes_and_a_full_restart_cost_only_the_steps_in_flight(train):
    cues = "pause:pass:1:3", "pause:update:0:15", "pause:top:1:25", "kill 30:update:*:33"
    done = train(SCRIPT, 36, *cues)
    assert short(done, 2) <= {3, 16, 25}
    assert "step 30 gives the same gradient" in done.output
    assert "step 30 gives the same update" in done.output


def test_a_standby_of_two_ranks_loses_its_links_as_it_takes_over(train):
    cues = "kill:pass:1:3", "cut:top:5:4", "await:top:2:6"
    done = train(SCRIPT, 16, *cues, shards=2, flags=["--tp=2"])
    assert short(done, 2) == {3}


def test_the_standby_dies_as_it_takes_over(train):
    done = train(SCRIPT, 16, "kill:pass:0:3", "kill:pass:2:4", "await:top:1:6")
    assert {3, 4} <= short(done, 2) <= {*range(3, 9)}


def test_a_zombie_wakes_with_its_old_batch_while_the_standby_hangs_in_its_seat(train):
    cues = "stop:pass:0:3", "wake:top:2:4", "pause:pass:2:4", "await:top:1:7"
    done = train(SCRIPT, 14, *cues)
    assert 3 in short(done, 2) <= {*range(3, 9)}


def test_unseeded_dropout_convicts_nobody_and_is_patrolled_as_without_a_standby(train):
    done = train(SCRIPT, 18, "unseeded", is_exact=False)
    assert held(done) == {0, 8, 10, 16} and not done.named and not short(done, 2)


def test_a_shadow_finds_a_quiet_error_at_that_replicas_next_turn(train):
    done = train(SCRIPT, 16, "wrong node1")
    assert done.named == ["node1"] and "of step 3 is wrong" in done.output


def test_a_wrong_shadow_costs_one_test_and_only_it_is_named(train):
    done = train(SCRIPT, 16, "wrong spare0")
    assert done.named == ["spare0"] and not short(done, 2)
    again = [n for n in done.notes if n.get("committed") is False and n["replica"] == 0]
    assert len([each for each in again if 0 < each["number"] < 8]) == 2


def test_nobody_waits_for_a_slow_shadow_and_its_trials_name_it(train):
    done = train(SCRIPT, 45, "timed")
    assert done.named == ["spare0"] and not short(done, 2)
    slow = [n for n in done.notes if n.get("host") == "spare0" and n["number"] >= 5]
    assert slow and not any(each["committed"] for each in slow)


@pytest.mark.parametrize("total", [7, 4], ids=["all share", "one shadows"])
def test_kills_freezes_and_a_full_restart_keep_the_global_batch(train, total):
    cues = "kill:pass:0:3", "pause:update:1:15", "pause:pass:2:21"
    done = train(SHARED, total, 36, "awaits", *cues, "kill 30:update:*:33")
    assert {end["batches"] for end in done.ends} == {36 * total}
    after = [each for each in done.notes if each.get("number") in (4, 5, 17, 23)]
    assert max(len(each["done"]) for each in after) == -(-total // 2)


def test_a_zombie_wakes_with_its_old_share_and_then_more_fail_than_there_are_standbys(train):
    cues = "stop:pass:0:3", "wake:pass 3:2:3", "await:update:1:4", "cut:pass:2:7"
    done = train(SHARED, 7, 12, *cues, "kill:pass:1:9", "kill:pass:2:9")
    assert {end["batches"] for end in done.ends} == {12 * 7} and "node0" not in done.named


def test_buffers_end_as_under_ddp_with_no_standby(train):
    done = train(STATEFUL, 7, 9, "buffers", "kill:pass:0:4")
    assert done.named == ["node0"]


def test_a_rerun_with_other_standbys_goes_on_at_the_same_batch(train, tmp_path):
    kept = SCRIPT.replace('open("notes")', 'open("earlier")').replace(
        "trained =", 'lines += map(json.loads, open("notes").read().split("\\n")[:-1])\ntrained ='
    )
    (earlier := tmp_path / "earlier").write_text("")
    for total, standby in (4, 1), (7, 2), (9, 0):
        done = train(kept, total, standby=standby)
        assert done.ends[0]["used"] == 2 * total
        earlier.write_text(earlier.read_text() + (tmp_path / "notes").read_text())


DIVIDES = """
from torch.utils.data import DataLoader, DistributedSampler
data, own = torch.randn(64, 2, generator=torch.Generator().manual_seed(0)), []
if "sampler" in sys.argv:
    order = DistributedSampler(data, job.replicas, job.replica)
if "stream" in sys.argv:
    own = [job.stream(DataLoader(data, 4))]
job.track(model, optimizer, own=own)
for step in job.steps(5):
    with step:
        x = next(own[0]) if own else data[job.replica :: job.replicas][step.number]
        model(x).square().sum().backward()
    note(committed=step.committed)
"""


@pytest.mark.parametrize("how", ["slices", "sampler", "stream"])
def test_a_script_that_divides_its_data_by_replica_is_refused_at_its_start(job, how):
    done = job(DIVIDES, how, flags=["--standby=1", "--spares=2"])
    assert done.status != 0 and "job.sampler(dataset, batch_size)[step.batch]" in done.output
    assert not done.told("Verdict") and not any(each["committed"] for each in done.notes)


def test_a_rehearsal_takes_a_seated_replica_and_sees_it_return_as_the_standby(job):
    script = """
        job.track(model, optimizer)
        for step in job.steps(1000):
            with step:
                model(torch.ones(2) * step.batch).sum().backward()
    """
    done = job(script, flags=["--standby=1", "--spares=2", "--rehearse"])
    assert done.status == 0 and "replica 1 has rejoined" in done.output
