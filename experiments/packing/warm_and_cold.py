"""What one heartbeat of an agent's core costs, by how many agents take turns in the process.

The work is the same at every count, with no socket, file or sleep. So what grows is the wait for
memory. Run it as `python experiments/packing/warm_and_cold.py 1 16 128 1024`.
"""

import sys
import time

import msgspec

from firstfault.agent.core.agent import Agent
from firstfault.agent.core.contract import Settings
from firstfault.effects import Now
from firstfault.job.spec import CAUTIOUS_TIMING, Job
from firstfault.job.view import View
from firstfault.rank.progress import Progress
from firstfault.wire.messages import Orders, PackedJob

BEATS = 12_000
WARM_UP_BEATS = 60
HOSTS = tuple(f"h{number}" for number in range(3072))
JOB = Job(tp=8, pp=16, dp=192, hosts=HOSTS, timing=CAUTIOUS_TIMING)
DECODE = msgspec.msgpack.Decoder(Progress).decode


class Host:
    def __init__(self, name: str) -> None:
        self.now_s, self._boards = 0.0, dict[int, Progress]()
        self.agent = Agent(Settings(host=name, coordinators=("c0",)), 1, self._board, Now(0.0, 0))
        orders = Orders(1, 1, PackedJob.of(JOB), View(), True, tuple(range(JOB.dp)), {}, 0)
        self.agent.on_message("c0", orders, Now(0.0, 0))

    def _board(self, rank: int, generation: int) -> Progress:
        """Each rank moves once a second, and steps once in ten."""
        moves, known = int(self.now_s), self._boards.get(rank)
        if known is None or known.moved_at_s != moves:
            done = {f"{kind}@{rank}>{rank + 8}": moves for kind in ("tp", "pp", "dp", "vote")}
            at = Progress(0, moves // 10, moves % 10, "running", (), done, moves, trained=True)
            known = self._boards[rank] = DECODE(msgspec.msgpack.encode(at))
        return known

    def beat(self) -> None:
        self.now_s += CAUTIOUS_TIMING.heartbeat_s
        self.agent.tick(Now(self.now_s, int(self.now_s * 1e9)))


def beat_us(count: int) -> float:
    hosts, rounds = [Host(name) for name in HOSTS[:count]], max(20, BEATS // count)
    for turn in range(WARM_UP_BEATS + rounds):
        if turn == WARM_UP_BEATS:
            began_s = time.process_time()
        for host in hosts:
            host.beat()
    return 1e6 * (time.process_time() - began_s) / (rounds * count)


if __name__ == "__main__":
    for count in map(int, sys.argv[1:]):
        print(f"{count} agents: {beat_us(count):.0f} us a heartbeat")
