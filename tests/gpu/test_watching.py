"""Unchanged scripts on real NCCL. Each rank has its own NCCL_HOSTID, so all can share one GPU."""

import textwrap

import pytest

from tests.run.conftest import PRELUDE, run, script, until  # noqa: F401

torch = pytest.importorskip("torch")
pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU"),
]

NCCL = """
from firstfault.rank.watch.publisher import publisher
os.environ.update(NCCL_HOSTID=f"host{RANK}", NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1")
WORLD = int(os.environ["WORLD_SIZE"])
x = torch.ones(1024, device="cuda")
x.fill_(1).add_(0)  # a kernel that is first loaded behind a stuck operation would block

def join(**options):
    dist.init_process_group("nccl", device_id=x.device, **options)
    dist.all_reduce(x)
    settle()

def settle():
    torch.cuda.synchronize()
    while (at := published()).pending or at.enqueued < publisher().tracker.issued():
        time.sleep(0.01)

def done():
    return published().done[f"pg0@0:{WORLD}:1"]

def capture(body):
    graph = torch.cuda.CUDAGraph()
    with torch.cuda.graph(graph):
        body()
    return graph

def ring():
    ops = dist.P2POp(dist.isend, x, (RANK + 1) % WORLD), dist.P2POp(dist.irecv, x.clone(), (RANK - 1) % WORLD)
    for work in dist.batch_isend_irecv(list(ops)):
        work.wait()
"""


@pytest.fixture
def start(run, tmp_path):  # noqa: F811
    def start(hosts, text, *flags):
        path = script(tmp_path, PRELUDE + NCCL + textwrap.dedent(text))
        return run(f"--local-hosts={hosts}", *flags, path)

    return start


def test_a_capture_survives_operations_that_are_still_being_watched(start):
    job = start(
        2,
        """
        join()
        own = torch.cuda.Stream()
        for stream in (torch.cuda.current_stream(), own) * 2:
            with torch.cuda.stream(stream):
                dist.all_reduce(x)
                dist.all_reduce(x, async_op=True).wait()
            graph = torch.cuda.CUDAGraph()
            with torch.cuda.graph(graph, stream=own):
                x.fill_(1)
                time.sleep(0.3)
                dist.all_reduce(x)
            graph.replay()
            settle()
            assert x[0].item() == 2 and published().state == "running"
            graph.reset()
        assert done() == 13
        dist.destroy_process_group()
        """,
    )
    assert job.wait() == 0


@pytest.mark.parametrize("body", ["dist.all_reduce(x)", "x.add_(0)"])
def test_a_job_that_only_replays_graphs_is_moving(start, body):
    job = start(
        2,
        f"""
        join()
        graph = capture(lambda: {body})
        for _ in range(60):
            before = published().moved_at_s
            graph.replay()
            settle()
            assert published().moved_at_s > before
            time.sleep(0.15)
        settle()
        graph.reset()
        dist.destroy_process_group()
        """,
        "--collective-timeout=3",
    )
    assert job.wait() == 0 and not job.told("Verdict")


@pytest.mark.parametrize(
    "step",
    [
        "capture(lambda: dist.all_reduce(x)).replay",
        "capture(lambda: (dist.all_reduce(x, group=pair), dist.all_reduce(x))).replay",
        "ring",
    ],
    ids=["graph", "graph_of_two_groups", "batch_isend_irecv"],
)
def test_a_rank_that_hangs_between_batches_is_named(start, step):
    job = start(
        3,
        f"""
        join()
        pair, _ = dist.new_subgroups_by_enumeration([[0, 1], [2]])
        dist.all_reduce(x, group=pair)
        ring()
        step = {step}
        for number in range(10):
            if (RANK, number) == (2, 4):
                time.sleep(600)
            step()
            torch.cuda.synchronize()
        """,
        "--collective-timeout=8",
    )
    assert "attributed node2:" in until(lambda: job.told("Verdict"))[0]


def test_watching_keeps_no_tensor_alive(start):
    job = start(
        1,
        """
        join()
        before = torch.cuda.memory_allocated()
        for _ in range(200):
            dist.all_reduce(torch.ones(16 << 20, device="cuda"), async_op=True).wait()
        assert torch.cuda.max_memory_allocated() - before <= 64 << 20
        settle()
        assert done() == 201
        dist.destroy_process_group()
        """,
    )
    assert job.wait() == 0


@pytest.mark.parametrize("async_op", [False, True])
@pytest.mark.parametrize(
    "end",
    ["time.sleep(1); dist.group.WORLD.abort()", "pass"],
    ids=["aborted", "timed_out"],
)
def test_an_operation_that_was_cut_short_is_not_complete(start, async_op, end):
    job = start(
        2,
        f"""
        # The watchdog aborts the communicator at the time-out, and leaves the process alive.
        os.environ.update(TORCH_NCCL_ASYNC_ERROR_HANDLING="2", TORCH_NCCL_WAIT_TIMEOUT_DUMP_MILSEC="100")
        with watch.long_section(600):
            join()
            if RANK == 0:
                dist.distributed_c10d._set_pg_timeout(timedelta(seconds=3))
                dist.all_reduce(x, async_op={async_op})
                {end}
                torch.cuda.synchronize()
                time.sleep(0.5)
                at = published()
                print("saw", at.state, [op.seq for op in at.pending], done())
            time.sleep(600)
        """,
    )
    until(lambda: "saw" in job.output)
    assert "saw failed [2] 1" in job.output


@pytest.mark.parametrize("blocking_wait", ["0", "1"])
def test_coalesced_operations_and_split_groups_are_followed_to_their_end(start, blocking_wait):
    job = start(
        2,
        f"""
        os.environ["TORCH_NCCL_BLOCKING_WAIT"] = "{blocking_wait}"
        join()
        ring()
        for async_ops in (False, True):
            with dist._coalescing_manager(device=x.device, async_ops=async_ops) as manager:
                dist.all_reduce(x)
                dist.all_reduce(x.clone())
            manager.wait()
        split = dist.split_group(split_ranks=[[0, 1]], timeout=timedelta(seconds=4000))
        dist.barrier(split)
        settle()
        assert [published().done[name] for name in ("pg0@0:2:1", "pg0@0>1", "pg0@1>0")] == [3, 1, 1]
        store = dist.FileStore(__file__ + ".store")
        if RANK:
            store.wait(["seen"])
        work = dist.all_reduce(x, group=split, async_op=True)
        while not (RANK or published().pending):
            time.sleep(0.01)
        assert RANK or published().timeout_s == 4000
        store.set("seen", "")
        work.wait()
        settle()
        dist.destroy_process_group()
        """,
    )
    assert job.wait() == 0


def test_a_rank_whose_stream_is_stalled_ahead_of_an_operation_is_named(start):
    job = start(
        3,
        """
        join()
        if RANK == 1:
            torch.cuda._sleep(10**11)  # about a minute
        dist.all_reduce(x)
        torch.cuda.synchronize()
        """,
        "--collective-timeout=6",
    )

    assert "Verdict: attributed node1:" in until(lambda: job.told("Verdict"))[0]


@pytest.mark.parametrize(
    "wrap", ["torch.nn.parallel.DistributedDataParallel", "fully_shard"], ids=["ddp", "fsdp"]
)
def test_a_stream_that_stalls_while_a_model_trains_is_named(start, wrap):
    job = start(
        3,
        f"""
        from torch.distributed.fsdp import fully_shard
        join()
        model = {wrap}(torch.nn.Linear(1024, 64).cuda())
        optimizer = torch.optim.AdamW(model.parameters())
        for number in range(10):
            if (RANK, number) == (2, 4):
                torch.cuda._sleep(10**11)
            loss = model(x).square().mean()
            loss.backward()
            optimizer.step()
            loss.item()
        """,
        "--collective-timeout=6",
    )
    assert "Verdict: attributed node2:" in until(lambda: job.told("Verdict"))[0]


def test_a_hang_is_named_when_the_scripts_own_time_out_ends_its_peers(start):
    job = start(
        3,
        """
        join(timeout=timedelta(seconds=8))
        if RANK == 2:
            time.sleep(600)
        dist.all_reduce(x)
        torch.cuda.synchronize()
        """,
        "--collective-timeout=600",
    )
    assert "Verdict: attributed node2:" in until(lambda: job.told("Verdict"))[0]
