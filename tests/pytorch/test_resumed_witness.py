"""A job that loads a checkpoint shows that its next step is the one that the job took before."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
total, has = int(sys.argv[1]), sys.argv[2:].__contains__
torch.manual_seed(os.getpid())
loader = torch.utils.data.DataLoader(
    torch.arange(400.0).view(-1, 2).sin()[job.replica :: 2], 4, True, num_workers=2
)
stream, weight = job.stream(loader), 1.0
job.track(model, optimizer, own=[stream])
for step in job.steps(total, manual=True):
    with step:
        if step.number == 14 and has("all die") and not job.generation:
            await_checkpoint(10)
            die_once()
        items = torch.nn.functional.dropout(next(stream).add_(1), 0.5)
        (model(items).square().mean() * weight).backward()
        time.sleep(0.05)
        step.reduce()
        optimizer.step(), optimizer.zero_grad()
        weight = 0.9 if has("untracked") and step.number == 3 else weight
"""
SAME = "step 10 gives the same gradient as in the run that saved the checkpoint"


def test_a_sound_script_with_dropout_and_workers_passes_after_a_full_restart(job):
    done = job(SCRIPT, 16, "all die")
    assert done.status == 0, done.output
    assert SAME in done.output
    assert "unverified" not in done.output


def test_one_that_has_lost_state_is_refused_and_a_rerun_is_told_so(job):
    done = job(SCRIPT, 16, "all die", "untracked")
    assert done.status == 1
    assert "after the restart from a checkpoint, step 10 gives other gradients" in done.output
    again = job(SCRIPT, 16, "untracked")
    assert again.status == 0, again.output
    assert "expected only if the script or its data has changed" in again.output


def test_a_writers_error_is_not_recorded(job):
    script = """
        job.track(model, optimizer)
        for step in job.steps(14):
            with step:
                if step.number == 12 and not job.generation:
                    await_checkpoint(10)
                    die_once()
                is_wrong = (step.number, job.replica) == (10, 0) and not os.path.exists("slipped")
                open("slipped", "w") if is_wrong else None
                (model(torch.ones(2) * step.batch).sum() * (1.02 if is_wrong else 1)).backward()
    """
    done = job(script)
    assert (done.status, SAME in done.output) == (0, True), done.output


def test_other_kernels_after_a_restart_are_not_taken_for_lost_state(job):
    script = """
        from torch import nn
        torch.manual_seed(0)
        layers = [each for _ in range(8) for each in (nn.Linear(64, 64), nn.LayerNorm(64), nn.ReLU())]
        model = nn.Sequential(*layers).bfloat16()
        in_halves = lambda x, w, b: x[:, :32] @ w.T[:32] + x[:, 32:] @ w.T[32:] + b
        nn.functional.linear = in_halves if job.generation else nn.functional.linear
        job.track(model, torch.optim.SGD(model.parameters(), 0.01))
        for step in job.steps(14):
            with step:
                if step.number == 12 and not job.generation:
                    await_checkpoint(10)
                    die_once()
                torch.manual_seed(step.batch)
                x = torch.randn(16, 64).bfloat16()
                (model(x) - x).square().mean().backward()
    """
    done = job(script)
    assert (done.status, SAME in done.output) == (0, True), done.output


def test_what_replicas_built_differently_is_the_lowest_ones_after_a_restart_too(job):
    script = """
        model.register_buffer("basis", torch.full([2], 1.0 + job.replica), persistent=False)
        table = model.basis * 2
        job.track(model, optimizer, on_load=lambda: table.copy_(model.basis * 2))
        for step in job.steps(int(sys.argv[1])):
            with step:
                model(table * step.batch).sum().backward()
        note(table=table.tolist())
    """
    for total in (2, 4):
        assert [note["table"] for note in job(script, total).notes] == [[2, 2]] * 2


FLAT = """
has = sys.argv[2:].__contains__
model, flat = torch.nn.Linear(32, 1, bias=False), torch.zeros(1, 32)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), job.replicas)
own = [type("Bare", (), {"state_dict": dict, "load_state_dict": id})()] if has("bare") else []
job.track(model, optimizer, own=own, gradients=[flat] * has("tracked"))
model.weight.grad = flat[:] if has("viewed") else None
for step in job.steps(int(sys.argv[1]), manual=True):
    with step:
        if has("clears first") and (has("by hand") or step.number % 3 == 0):
            flat.zero_()
        flat[0, step.batch] -= 1  # so a weight counts its batch's uses
        step.reduce(buffers=[flat])
        if has("by hand"):
            model.weight.data -= job.replicas * flat
        elif step.number % 3 == 2:
            model.weight.grad = flat[:] if has("viewed") else flat.clone()
            optimizer.step(), optimizer.zero_grad(set_to_none=not has("viewed"))
            flat.zero_() if not has("clears first") else None
note(uses=model.weight[0, : job.batches].tolist())
"""


@pytest.mark.parametrize(
    ("hosts", "saved_at", "how"),
    [
        (2, 4, []),
        (1, 4, []),
        (1, 4, ["bare", "viewed"]),
        (1, 3, ["bare", "clears first"]),
        (2, 4, ["by hand", "clears first"]),
    ],
    ids=str,
)
def test_each_batch_in_a_flat_sum_is_applied_once_across_a_checkpoint(job, hosts, saved_at, how):
    job(FLAT, saved_at, *how, hosts=hosts)
    done = job(FLAT, 6, *how, hosts=hosts)
    assert "resuming from" in done.output
    assert [note["uses"] for note in done.notes] == [[1] * 6 * hosts] * hosts, done.output


def test_a_loop_that_cannot_repeat_an_attempt_resumes_a_flat_sum_once_that_is_tracked(job):
    job(FLAT, 4, "bare")
    refused = job(FLAT, 6, "bare")
    assert (refused.status, refused.notes) == (1, []) and "gradients=[...]" in refused.output
    assert [note["uses"] for note in job(FLAT, 6, "bare", "tracked").notes] == [[1] * 12] * 2


BETWEEN = """
flat, has = torch.zeros(1), sys.argv[3:].__contains__
job.track(model, optimizer, counts, gradients=[flat] * has("tracked"))
for phase in job.phases(range(int(sys.argv[1]))):
    exec(sys.argv[2])
    for step in job.steps(12 * phase + 12, manual=True):
        with step:
            if has("dies") and step.number == 12 and not job.generation:
                await_checkpoint(12)
                die_once()
            step.reduce(buffers=[flat.copy_(torch.ones(1)) if has("overwrites") else flat.add_(1)])
            optimizer.step() if has("applies") else None
note(total=flat.item(), read=counts.whole)
"""
READS = "counts.whole += int(flat); flat.zero_()"


@pytest.mark.parametrize(
    ("line", "how", "total", "read"), [(READS, "", 12, 12), ("flat *= 0", "applies", 12, 0)]
)
def test_the_lines_after_a_loop_get_its_flat_sum_once_that_is_tracked(job, line, how, total, read):
    job(BETWEEN, 1, line, how, hosts=1)
    refused = job(BETWEEN, 2, line, how, hosts=1)
    assert (refused.status, refused.notes) == (1, []) and "gradients=[...]" in refused.output
    (end,) = job(BETWEEN, 2, line, how, "tracked", hosts=1).notes
    assert (end["total"], end["read"]) == (total, read)


def test_a_buffer_that_each_step_overwrites_need_not_be_tracked(job):
    for phases in (1, 2):
        done = job(BETWEEN, phases, "pass", "applies", "overwrites", hosts=1)
    assert [note["total"] for note in done.notes] == [1]


def test_a_restart_goes_back_a_checkpoint_for_a_flat_sum_that_is_not_tracked(job):
    done = job(BETWEEN, 2, READS, "dies", hosts=1)
    assert [(note["total"], note["read"]) for note in done.notes] == [(12, 12)], done.output


def test_a_restart_without_the_checkpoints_writer_is_checked_too(job):
    script = """
        import glob, subprocess
        def order(*words):
            config = "-c", *glob.glob("run0/*/firstfault.toml"), "--reason=test", "--yes"
            command = [sys.executable, "-m", "firstfault", *words, *config]
            plain = {k: v for k, v in os.environ.items() if not k.startswith("FIRSTFAULT")}
            subprocess.Popen(command, env=plain)
        weight = 1.0
        job.track(model, optimizer)
        for step in job.steps(14):
            with step:
                if step.number == 12 and not job.generation:
                    await_checkpoint(10)
                    open(f"ready-{job.replica}", "w").close()
                    if job.replica == 1:
                        await_file("ready-0"), order("evict", "node0")
                        wait_for(lambda: view().parked), order("restart", "--full")
                    await_own_end()
                (model(torch.ones(2) * step.batch).sum() * weight).backward()
            weight = 0.1 if step.committed and step.number == 3 else weight
    """
    done = job(script, hosts=3, flags=["--spares=0"])
    assert done.status == 1, done.output
    assert "after the restart from a checkpoint, step 10 gives other gradients" in done.output


@pytest.mark.parametrize("how", ["plain", "sharded"])
def test_an_automatic_loops_last_gradient_can_be_read_but_is_not_added_to(job, how):
    script = """
        if sys.argv[1] == "sharded":
            from torch.distributed import device_mesh, fsdp
            fsdp.fully_shard(model, mesh=device_mesh.init_device_mesh("cpu", (1,)))
        job.track(model, torch.optim.SGD(model.parameters(), 0.1))
        bias, found = model.bias, []
        def look():
            found.append(bias.grad is not None and bias.grad.sum().item())
        for step in job.steps(2):
            with step:
                (5 * model(torch.ones(2))).backward()
            if sys.argv[1] == "plain":
                torch.autograd.grad(model(torch.ones(2)), [bias])
        look()
        for _ in range(2):
            model(torch.ones(2)).backward(), look()
        note(found=found)
    """
    for _ in ("first run", "rerun, which takes no step"):
        assert job(script, how, hosts=1).notes[0]["found"] == [5, 1, 2]


@pytest.mark.parametrize(
    ("line", "moves"),
    [("pass", False), ("model.bias.grad.data.fill_(3)", True)],
    ids=["as it was left", "set by hand"],
)
def test_a_step_after_an_automatic_loop_does_not_apply_its_last_gradient_again(job, line, moves):
    script = """
        job.track(model, optimizer)
        for step in job.steps(2):
            with step:
                model(torch.ones(2)).backward()
        before = model.bias.item()
        exec(sys.argv[1]), optimizer.step()
        note(moves=model.bias.item() != before)
    """
    for _ in ("first run", "rerun, which takes no step"):
        assert job(script, line, hosts=1).notes[0]["moves"] == moves


@pytest.mark.parametrize(("hosts", "totals"), [(1, (1, 2)), (2, (2,))], ids=["resumed", "repeated"])
def test_ddp_averages_a_head_that_only_earlier_steps_of_a_sum_used(job, hosts, totals):
    script = """
        class Heads(torch.nn.ModuleList):
            def forward(self, x, at):
                return self[at](x)
        heads = Heads([model, torch.nn.Linear(2, 1)])
        ddp = torch.nn.parallel.DistributedDataParallel(heads, find_unused_parameters=True)
        firstfault.rank.numbers.review.PATROL_STEPS = 1  # so twins repeat every attempt
        job.track(heads, optimizer)
        for step in job.steps(int(sys.argv[1]), manual=True):
            with step:
                with torch.enable_grad() if step.number else ddp.no_sync():
                    ddp(torch.ones(2) * (job.rank % 2), step.number).sum().backward()
                    heads[1].bias.grad = torch.ones(1) * step.batch
                step.reduce()
        note(gradient=model.weight.grad.max().item())
    """
    for total in totals:
        done = job(script, total, hosts=hosts, flags=["--nproc-per-node=2", "--tp=2"])
    assert [each["gradient"] for each in done.notes] == [0.5] * 2 * hosts


def test_an_optimizer_of_slices_that_are_no_leaves_trains_and_resumes(job):
    """Megatron's distributed optimizer holds such slices of weights that are in 32 bits."""
    script = """
        torch.nn.init.zeros_(model.weight)
        optimizer.param_groups[0].update(params=[part := model.weight.view(-1)[:1]], momentum=0.5)
        job.track(model, optimizer)
        for step in job.steps(int(sys.argv[1]), manual=True):
            with step:
                model.zero_grad(), optimizer.zero_grad()
                model(torch.ones(2) * step.batch).sum().backward()
                step.reduce()
                part.grad = model.weight.grad.view(-1)[:1]
                optimizer.step()
        note(weight=model.weight[0].tolist())
    """
    for total, weight in ((1, -0.005), (2, -0.0325)):
        assert [each["weight"] for each in job(script, total).notes] == [
            [pytest.approx(weight), 0]
        ] * 2
