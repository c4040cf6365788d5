import io

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checkpoints import staging  # noqa: E402
from firstfault.torch.state import memory  # noqa: E402
from firstfault.torch.state.snapshot import Snapshot  # noqa: E402


def written(state):
    state.write(file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize("lengths", [[], [0], [3, 5], [700_000, 3, 2_500_001, 900_000]], ids=str)
def test_a_copy_writes_what_the_state_held_as_it_grows_and_reuses_its_memory(monkeypatch, lengths):
    monkeypatch.setattr(staging, "BLOCK_BYTES", 2 * staging.snapshot.PIECE_BYTES)
    kept = staging.Staging(1)
    for count in range(len(lengths) + 1):
        tensors = [torch.randn(length) for length in lengths[:count]]
        state = Snapshot.of(tensors)
        before, first, second = written(state), kept.copy(state), kept.copy(state)
        for each in tensors:
            each.zero_()
        assert written(second) == before
        assert [each.data_ptr() for each in first.tensors] == [e.data_ptr() for e in second.tensors]


def test_only_memory_that_it_lacks_needs_room(monkeypatch):
    kept, state = staging.Staging(1), Snapshot.of([torch.ones(100)])
    assert kept.copy(state)
    monkeypatch.setattr(memory, "_free_bytes", lambda: 0)
    assert kept.copy(state)
    kept.release()
    assert kept.copy(state) is None
