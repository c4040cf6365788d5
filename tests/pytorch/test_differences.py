"""One host gets an update wrong: what is saved, and whether the job goes on."""

import struct

import pytest

from tests.open_bugs import the_rest_is_an_open_bug

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
has = sys.argv[2:].__contains__
optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
job.track(model, optimizer)

def await_the_writer():
    # Until its checkpoint counts, or it has looked again and again for a twin's digest.
    looks = []
    sys.addaudithook(lambda event, its: event == "os.listdir" and looks.append(str(its[0])))
    wait_for(lambda: view().recorded or sum(each.endswith("step-10") for each in looks) > 8)

for step in job.steps(10 if has("ends there") else 16):
    with step:
        if has("all die") and step.number == 10 and not job.generation:
            await_the_writer() if has("twins lag") else await_checkpoint(10)
            die_once()
        model(torch.ones(2) * step.batch).sum().backward()
    if has("twins lag") and (job.replica, job.step, job.generation) == (1, 10, 0):
        await_file("died-0")
        die_once()
    is_due = step.committed and (job.replica, job.step) == (has("twin"), int(sys.argv[1]))
    if is_due and (has("always") or not job.generation):
        moment = optimizer.state[model.weight]["momentum_buffer"]
        (moment if has("moment") else model.weight.data).fill_(1234.5)
        if has("ends there"):  # its twin does not wait for that file
            latest = max(each for each in os.listdir("checkpoints") if each.startswith("lineage-"))
            await_file(f"checkpoints/{latest}/step-10/next-digest-a-0")
note(weight=model.weight.max().item())
"""


@pytest.mark.parametrize("where", ["weight", "moment"])
def test_a_wrong_update_in_the_writer_is_not_saved(job, tmp_path, where):
    done = job(SCRIPT, 10, where, hosts=3)
    saved = (tmp_path / "checkpoints/lineage-0/step-10/shard-0").read_bytes()
    assert (done.status, struct.pack("<2f", 1234.5, 1234.5) in saved) == (0, False)


@pytest.mark.parametrize("hosts", [2, 3])
def test_nor_is_it_loaded_if_the_job_dies_before_its_next_vote(job, hosts):
    assert job(SCRIPT, 10, "all die", hosts=hosts).notes[0]["weight"] < 100


def test_nor_if_it_dies_before_any_twin_has_come_to_that_step(job):
    assert job(SCRIPT, 10, "all die", "twins lag").notes[0]["weight"] < 100


def test_a_writer_with_no_twins_digest_and_no_room_for_a_copy_gets_to_the_vote_that_clears_it(job):
    script = """
        import firstfault.torch.state.memory as memory
        memory.SHARE_OF_FREE_MEMORY = 0
        teacher = torch.nn.ParameterList([torch.nn.Parameter(torch.zeros(()), False)])
        job.track(model, optimizer, teacher)
        for step in job.steps(12):
            with step:
                with torch.no_grad():
                    teacher[0] += 1  # for which twins leave no digest
                if step.number == 11:
                    await_checkpoint(10)
                elif step.number == 10 and job.replica == 0:
                    note(counts=os.path.exists("checkpoints/lineage-0/step-10/shard-0"))
                model(torch.ones(2) * step.batch).sum().backward()
    """
    done = job(script)
    assert (done.status, [each["counts"] for each in done.notes]) == (0, [False])


def test_one_odd_twin_of_two_costs_no_checkpoint(job):
    done = job(SCRIPT, 10, "all die", "twin", hosts=3)
    assert done.notes[0]["weight"] < 100 and "must start again" not in done.output
    assert "lineage-0/step-10" in done.output


def test_a_rerun_is_refused_a_disputed_checkpoint_at_a_loops_end(job, tmp_path):
    assert job(SCRIPT, 10, "ends there", "always").status == 1
    done = job(SCRIPT, 0)
    assert done.status == 1 and "step 10 differs from what its writer's twins held" in done.output


def test_two_replicas_outlive_a_flipped_weight(job):
    done = job(SCRIPT, 13)
    assert done.status == 0, done.output
    assert done.notes[0]["weight"] == done.notes[1]["weight"] < 100
    assert not any("node" in line for line in done.told("Verdict"))


def test_two_that_differ_again_after_going_back_are_refused(job):
    done = job(SCRIPT, 13, "always")
    assert (done.status, done.notes) == (1, [])
    assert "RefusalError: Linear['weight'] differs between replicas after 13" in done.output


@pytest.mark.parametrize("replica", [0, 1])
def test_two_replicas_outlive_a_weight_that_flips_as_a_later_loop_begins_or_is_saved(job, replica):
    script = """
        job.track(model, optimizer)
        for total in job.phases([3, 24]):
            for step in job.steps(total):
                with step:
                    model(torch.ones(2) * step.batch).sum().backward()
                at = [(0, 20), (1, 4)][int(sys.argv[1])]
                if step.committed and (job.replica, job.step) == at and not job.generation:
                    model.weight.data.fill_(1234.5)
        note(weight=model.weight.max().item())
    """
    done = job(script, replica)
    assert done.status == 0, done.output
    assert done.notes[0]["weight"] == done.notes[1]["weight"] < 100
    assert not any("node" in line for line in done.told("Verdict"))


AFTER_A_COPY = """
job.track(model, optimizer, counts)
has_seen_step_1 = False
for step in job.steps(math.inf):
    with step:
        if (job.replica, step.number) == (1, 2):
            die_once()
        model(torch.ones(2) * step.batch).sum().backward()
    has_seen_step_1 |= step.committed and step.number == 1
    if step.committed and until_whole(step, 2):
        break
    is_due = job.host == "node0" if sys.argv[1] == "host" else has_seen_step_1
    if step.committed and counts.whole == int(sys.argv[2]) and is_due:
        model.weight.data.fill_(1234.5)
note(weight=model.weight.max().item())
"""


@pytest.mark.parametrize("at", [1, 5])
@pytest.mark.parametrize("cause", ["host", "untracked setting"])
def test_weights_that_part_after_a_copy_end_the_job_with_both_causes_and_no_host_named(
    job, cause, at
):
    """Both change the same weights of the same process. A restart would hide the setting's loss."""
    done = job(AFTER_A_COPY, cause, at)
    assert (done.status, done.notes) == (1, [])
    assert "Either a host got an update wrong, or the script updates replicas" in done.output
    assert [line.split()[3] for line in done.told("Verdict")] == ["node1:"]  # for its death


def test_a_weight_that_flips_in_a_joiners_only_twin_is_not_copied_to_it(request, job):
    done = job(AFTER_A_COPY, "host", 1)
    assert all(note["weight"] < 100 for note in done.notes)
    assert done.status == ("Linear['weight'] differs between replica 1 and" in done.output)
    the_rest_is_an_open_bug(request, "nothing says which of the two is right, so the job fails")
    assert done.status == 0


LEFTOVER = """
job.track(model, optimizer, counts)
decay, losses = 1.0, []
for step in job.steps(math.inf):
    with step:
        if (job.replica, step.number) == (1, 2):
            die_once()
        model(torch.ones(2) * step.batch).sum().backward()
    if step.committed:
        model.weight.data.mul_(decay)
        decay = 1 - 1 / (job.step + 10)
        losses.append(step.batch)
        until_whole(step, 2)
        if job.host == "node0" and counts.whole == int(sys.argv[1]):
            model.weight.data.fill_(1234.5)
        if counts.whole == int(sys.argv[2]):
            break
note(weight=model.weight.max().item(), steps=len(losses))
"""


def test_a_joiner_whose_first_update_lacks_a_leftover_is_told_to_track_it(job):
    done = job(LEFTOVER, -1, 6)
    assert (done.status, done.notes) == (1, []) and "The joiner lacked `decay` as" in done.output


def test_and_then_trains_on(job):
    tracked = LEFTOVER.replace("decay, losses = 1.0, []", "losses = []").replace(
        "decay", "rates.decay"
    )
    done = job(
        "rates = firstfault.torch.Counts(decay=1.0)"
        + tracked.replace("counts)", "counts, rates)", 1),
        -1,
        6,
    )
    assert done.status == 0 and done.notes[0]["weight"] == done.notes[1]["weight"]
    assert "differed" not in done.output


def test_a_list_that_a_joiner_lacks_for_good_is_no_leftover(job):
    done = job(LEFTOVER.replace("1 - 1 / (job.step + 10)", "1.0"), 1, 6)
    assert (done.status, done.notes) == (1, []) and "takes their state" not in done.output


def test_nor_is_a_flip_beside_a_leftover_that_no_update_reads(job):
    """It comes in the joiner's first update, and `shown` only goes to the log."""
    logs = "print(int(job.step) - shown); shown = int(job.step)"
    has_joined = "job.step > 5 and not counts.whole and len(job._point.course.dealt) > 1"
    text = LEFTOVER.replace("decay = 1 - 1 / (job.step + 10)", logs)
    text = "shown = 0" + text.replace("counts.whole == int(sys.argv[1])", has_joined)
    assert all(note["weight"] < 100 for note in job(text, 1, 6).notes)


def test_a_flip_in_the_loops_last_update_is_not_copied_either(job):
    done = job(LEFTOVER.replace("1 - 1 / (job.step + 10)", "1.0"), 1, 1)
    assert done.status == 1 and "takes their state" not in done.output
    assert all(each["weight"] < 100 for each in done.notes if each["replica"])


@pytest.mark.parametrize("cause", ["host", "untracked setting"])
def test_an_update_that_a_replica_makes_alone_stands_whatever_its_cause(job, cause):
    done = job(AFTER_A_COPY.replace("counts.whole == int(sys.argv[2])", "step.number == 2"), cause)
    assert (done.status, [each["weight"] > 1000 for each in done.notes]) == (0, [True, True])
    assert "differed" not in done.output
    assert [line.split()[3] for line in done.told("Verdict")] == ["node1:"]


def test_a_joiner_that_was_sent_a_weight_as_the_passes_began_to_change_it_does_not_count(job):
    script = """
        large = torch.nn.Parameter(torch.ones(1000))
        optimizer.add_param_group({"params": [large]})
        job.track(model, optimizer)
        for step in job.steps(10):
            with step:
                model.bias.data.add_(1)  # so that no attempt is repeated
                if step.number == 6:
                    large.data.mul_(0.5)
                if (job.replica, step.number) == (1, 2):
                    die_once()
                if (job.replica, step.number) == (0, 5):
                    await_return()
                large.square().sum().backward()
        note(weight=large.max().item())
    """
    done = job(script)
    assert [each["weight"] for each in done.notes] == [pytest.approx(0.5 * 0.98**10)] * 2
