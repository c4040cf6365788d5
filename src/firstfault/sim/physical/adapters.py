"""The counters that a simulated host's kernel would show. Both harnesses obey this one model."""

from collections.abc import Callable, Mapping

from firstfault.agent.core.contract import Count, Counters, NoInventory

BYTES_PER_S = 1 << 30


class Adapters(NoInventory):
    """Training traffic takes one port, and none takes the other. `sim.lines` has their names."""

    def __init__(
        self, storage_answers: Callable[[], bool], stuck_s: Callable[[], Mapping[str, float]] = dict
    ) -> None:
        """`stuck_s` gives how long its connections to each host have had nothing acknowledged."""
        self._storage_answers, self._stuck_s = storage_answers, stuck_s

    def look_up(self, path: str, now_s: float) -> tuple[float, bool] | None:
        return (now_s, True) if self._storage_answers() else None

    def counters(self, now_s: float) -> Counters:
        ports = {"mlx5_0": Count(int(now_s * BYTES_PER_S)), "mlx5_7": Count()}
        peers = {host: Count(stuck_s=for_s) for host, for_s in self._stuck_s().items()}
        return Counters(now_s, ports, {}, peers)
