"""What a watched script publishes. Each script reads its own board, and asserts on it."""

import textwrap

import pytest

from tests.run.conftest import PRELUDE, needs_torch, script

pytestmark = [pytest.mark.job, needs_torch]


@pytest.fixture
def passes(run, tmp_path):
    def check(text, ranks=1):
        path = script(tmp_path, PRELUDE + textwrap.dedent(text))
        job = run(f"--nproc-per-node={ranks}", path)
        assert job.wait() == 0
        assert not job.told("Verdict")

    return check


def test_the_time_out_is_the_one_that_the_script_gave_the_operations_group(passes):
    passes(
        """
        from torch.distributed.device_mesh import init_device_mesh

        store = dist.FileStore(__file__ + ".store")
        turns = iter(range(100))

        def seen(begin):
            '''Rank 1 enters only once rank 0 has looked, so the operation is pending.'''
            key = str(next(turns))
            if RANK == 1:
                store.wait([key])
            work, found = begin(), published().timeout_s
            store.set(key, "")
            work.wait()
            return found

        def reduce(group=None):
            return lambda: dist.all_reduce(torch.ones(1), group=group, async_op=True)

        dist.init_process_group("gloo", timeout=timedelta(hours=2))
        options = dist.ProcessGroupGloo._Options()
        options._timeout = timedelta(seconds=700)
        mesh = init_device_mesh(
            "cpu", (2,), mesh_dim_names=("dp",), backend_override={"dp": ("gloo", options)}
        )
        changed = dist.new_group(timeout=timedelta(seconds=900))
        dist.distributed_c10d._set_pg_timeout(timedelta(seconds=500), changed)
        brief = dist.BarrierOptions()
        brief.timeout, brief.device = timedelta(seconds=300), torch.device("cpu")
        found = [
            seen(reduce()),
            seen(reduce(dist.new_group())),
            seen(reduce(dist.new_group(timeout=timedelta(seconds=1800)))),
            seen(reduce(mesh.get_group())),
            seen(reduce(changed)),
            seen(lambda: dist.group.WORLD.barrier(brief)),
        ]
        assert RANK == 1 or found == [7200, 0, 1800, 700, 500, 300], found
        assert published().timeout_s == 0
        dist.destroy_process_group()
        """,
        ranks=2,
    )


def test_watching_keeps_no_tensor_alive(passes):
    passes(
        """
        from torch.multiprocessing.reductions import StorageWeakRef

        dist.init_process_group("gloo")

        def is_freed(use):
            tensor = torch.ones(1024)
            storage = StorageWeakRef(tensor.untyped_storage())
            use(tensor)
            del tensor
            dist.barrier()
            deadline = time.monotonic() + 30  # Gloo's worker lets go in its own time
            while not storage.expired() and time.monotonic() < deadline:
                time.sleep(0.01)
            return storage.expired()

        def send_and_wait_in_cpp(tensor):
            work = dist.irecv(tensor, 0) if RANK else dist.isend(tensor, 1)
            dist.Work.wait.__wrapped__(work)

        assert is_freed(dist.all_reduce)
        assert is_freed(lambda x: dist.all_reduce(x, async_op=True).wait())
        assert is_freed(lambda x: dist.all_reduce(x, async_op=True).get_future().wait())
        assert is_freed(lambda x: dist.recv(x, 0) if RANK else dist.send(x, 1))
        assert is_freed(send_and_wait_in_cpp)
        dist.destroy_process_group()
        """,
        ranks=2,
    )


def test_hints_are_published_before_and_across_operations(passes):
    passes(
        """
        def allowed_until():
            return published().moved_at_s + published().allowed_s

        began = time.monotonic()
        with watch.long_section(5_000_000):
            assert published().state == "loading" and allowed_until() >= began + 5_000_000
            ends = allowed_until()
            dist.init_process_group("gloo")
            assert (published().state, published().trained) == ("loading", False)
            dist.barrier()
            assert published().state == "running" and abs(allowed_until() - ends) < 1e-3
        assert published().allowed_s == 0
        watch.step(7)
        watch.checkpointed()
        watch.step(8)
        assert (published().step, published().enqueued, published().checkpoint.step) == (8, 2, 7)
        dist.destroy_process_group()
        """
    )


def test_a_ranks_child_processes_do_not_write_over_its_position(passes):
    passes(
        """
        import multiprocessing

        def communicate():
            watch.step(99)
            dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
            dist.barrier()

        if __name__ == "__main__":
            dist.init_process_group("gloo")
            for _ in range(3):
                dist.barrier()
            before = published()
            for how, target in (("fork", lambda: watch.step(99)), ("spawn", communicate)):
                child = multiprocessing.get_context(how).Process(target=target)
                child.start()
                child.join()
                assert child.exitcode == 0 and published() == before
            dist.destroy_process_group()
        """
    )


def test_a_compiled_function_compiles_no_more_than_it_does_unwatched(passes):
    passes(
        """
        graphs = []

        @torch.compile(backend=lambda graph, _: graphs.append(graph) or graph)
        def step(x):
            x = x * 2
            dist.barrier()
            dist.all_reduce(x, async_op=True).wait()
            return x + 1

        dist.init_process_group("gloo")
        for _ in range(3):
            assert step(torch.ones(1)).item() == 3
        from torch._dynamo.convert_frame import input_codes
        traced = [code().co_filename for code in input_codes.seen if code()]
        assert not [name for name in traced if "/firstfault/" in name], traced
        assert len(graphs) == 2
        assert published().done["pg0@0:1:1"] == 6
        dist.destroy_process_group()
        """
    )
