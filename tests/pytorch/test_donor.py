"""A donor's answers, with the test as its follower."""

import queue

import msgspec
import pytest

torch = pytest.importorskip("torch")

from firstfault.agent.client import RankClient  # noqa: E402
from firstfault.agent.seat import Seat, announce  # noqa: E402
from firstfault.config.cluster import Config  # noqa: E402
from firstfault.config.loading import validate  # noqa: E402
from firstfault.job.view import View  # noqa: E402
from firstfault.rank.agreement import NOTHING  # noqa: E402
from firstfault.rank.fence import Sender  # noqa: E402
from firstfault.torch.messages import Follow, Piece, Transfer  # noqa: E402
from firstfault.torch.resync import Donor  # noqa: E402
from firstfault.torch.runtime import Runtime  # noqa: E402
from firstfault.torch.state import State  # noqa: E402
from tests.rank.network import make_job  # noqa: E402


def test_a_repeated_request_is_answered_once(tmp_path):
    announce(tmp_path, make_job(tp=1, pp=1, dp=3, ranks_per_host=1))
    announce(tmp_path, View())
    paths = {"run_dir": str(tmp_path), "log_path": str(tmp_path / "log")}
    client = RankClient(Seat(host="h0", rank=0, local_rank=0, generation=0, **paths))
    runtime = Runtime(client, validate({"coordinator": [{"name": "c0"}]}, Config))
    runtime.protocol.restored(0)
    model, pieces = torch.nn.Linear(2, 2), queue.SimpleQueue()
    state = State([model, torch.optim.SGD(model.parameters())])
    runtime.mesh.send = lambda to, message: isinstance(message, Piece) and pieces.put(message)
    Donor(runtime, state)

    def ask(rank, ticket):
        runtime.handlers[Follow](f"h{rank}", Follow(Sender(rank, 0, 9), ticket, NOTHING, False))

    ask(1, ticket=5)
    assert msgspec.msgpack.decode(pieces.get(timeout=60).data, type=Transfer).state == state.dump()
    ask(1, ticket=5)
    ask(2, ticket=6)
    assert pieces.get(timeout=60).ticket == 6
    client.close()
