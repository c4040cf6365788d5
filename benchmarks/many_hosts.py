"""One real coordinator with many light hosts, over TLS: calm, and then stalled or restarted.

    python -m benchmarks.many_hosts [HOSTS [stall|restart]]

The hosts are those of `firstfault bench ingest`. They share this machine and bear half of each
handshake, so each phase also gives the coordinator's own CPU time. A run fails unless the stall
gets one verdict, which names nobody, and no replica sits out.
"""

import multiprocessing
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.evidence.batch import seal
from firstfault.evidence.events import Event
from firstfault.sim.bench import driver, ingest
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.sim.bench.traffic import Traffic
from firstfault.wire.messages import Ack, Ask, Heartbeat, Late, Orders

HOSTS_PER_DRIVER = 4096
CALM_S, PATIENCE_S, SILENT_WAIT_S = 20.0, 300.0, 10.0

_stalled_at_s = multiprocessing.RawValue("d", 0.0)


class StallingHost(driver.LightHost):
    """From a time that all share, its ranks wait for storage."""

    @property
    def _still_s(self) -> float:
        return time.monotonic() - _stalled_at_s.value if _stalled_at_s.value else 0.0

    def age_s(self) -> float:
        return super().age_s() - self._still_s

    def heartbeat(self) -> Heartbeat:
        beat, still_s = super().heartbeat(), self._still_s
        if not beat.duties or still_s < self._driver.timing.settle_s:
            return beat
        (duty,) = beat.duties
        late = [Late(duty.first_rank + at, "idle", still_s, 0.5) for at in range(len(duty.points))]
        duty = replace(duty, moving=False, least_still_s=still_s, late=tuple(late))
        return replace(beat, duties=(duty,), calm=0, untold="" if beat.reported else "ends")

    def _on_message(
        self, coordinator: str, lane: driver._Lane, message: Ack | Ask | Orders
    ) -> None:
        if not (isinstance(message, Ask) and self._still_s):
            super()._on_message(coordinator, lane, message)
        elif message.refresh or ((message.watch or message.report) and not self._reported):
            shot, now_ns = self._snapshot(), time.time_ns()
            still = (replace(each, pending=(), still_s=self._still_s) for each in shot.positions)
            shot = replace(shot, view_age_s=self.age_s(), positions=tuple(still))
            seq = self._reported = self.lanes["urgent"].sent + 1
            head = self.name, self._incarnation, "urgent", seq, seq, now_ns, now_ns, *self._known
            self._submit(seal([Event(*head, "report", "stall", "", snapshot=shot)]), "report", 0.0)


def phase(cluster: LocalCluster, is_over: Callable[[], object]) -> tuple[float, str]:
    """How long it took, and what CPU time."""
    began_s, before = time.monotonic(), {}
    with suppress(ValueError):  # it has only just been started
        before = ingest.cpu_s(cluster)
    while time.monotonic() - began_s < PATIENCE_S:
        with suppress(Rejected, Unreachable):
            if is_over():
                took_s = time.monotonic() - began_s
                used_s = {k: s - before.get(k, 0.0) for k, s in ingest.cpu_s(cluster).items()}
                parts = ", ".join(f"{part} {each:.1f} s" for part, each in used_s.items())
                return took_s, f"{sum(used_s.values()) / took_s:.2f} cores ({parts})"
        time.sleep(1)
    sys.exit(f"a phase did not end in {PATIENCE_S:.0f} s")


def main(hosts: int = 16_384, then: str = "stall") -> None:
    traffic = Traffic(0, hosts, 0, 0.0, 0.0, ())
    with ExitStack() as stack:
        stack.enter_context(patch.object(driver, "LightHost", StallingHost))
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster, _ = ingest.connect(stack, traffic, folder, 1, 4, -(-hosts // HOSTS_PER_DRIVER))
        client, lanes = ingest.client_of(cluster), 2 * (hosts + len(traffic.job.spares))

        def trains() -> bool:
            return client.status().condition == "training"

        def has_greeted_all() -> bool:
            return sum(each.num_fds() for each in cluster.processes("c0")) > lanes and trains()

        phase(cluster, trains)
        time.sleep(SILENT_WAIT_S)
        print(f"calm: {phase(cluster, lambda: time.sleep(CALM_S) is None)[1]}", flush=True)
        if then == "restart":
            cluster.kill("c0")
            cluster.start()
            print("a restart: {1}, for {0:.1f} s".format(*phase(cluster, has_greeted_all)))
            return
        slot, _stalled_at_s.value = client.status().slot, time.monotonic()
        took_s, used = phase(cluster, lambda: client.entries(slot, SILENT_WAIT_S))
        made = [entry.record for entry in client.entries(0)]
        verdicts = [each.verdict.hosts for each in made if isinstance(each, records.Ruling)]
        if verdicts != [()] or any(isinstance(each, records.SitOut) for each in made):
            sys.exit(f"the stall led to {[type(each).__name__ for each in made[slot:]]} {verdicts}")
        print(f"a job-wide stall: {used}, and its verdict after {took_s:.1f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:2]), *sys.argv[2:])
