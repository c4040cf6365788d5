"""The real API server over a ledger that a test writes, for states that are slow to reach live."""

import asyncio
import socket
import threading
import time
from contextlib import contextmanager, suppress

import httpx
from click.testing import CliRunner
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle
from firstfault.cli.main import main
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.coordinator.api.server import serve
from firstfault.coordinator.calls import CoordinatorStatus
from firstfault.evidence.batch import seal
from firstfault.evidence.events import Event
from firstfault.ledger.status import Standing, describe
from firstfault.report.history import History
from firstfault.report.live import Live
from firstfault.store.segments import Segments
from firstfault.wire.credentials import write_credentials
from tests.attribution.scene import Scene, dp, recv

PATIENCE_S = 60  # only a failing test waits this long
HOSTILE = "Xid 79 <img src=x onerror=alert(1)> <!channel> \x1b[2J\r\nforged \u202e $(reboot)"


def until(condition):
    deadline_s = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline_s, "gave up waiting"
        time.sleep(0.05)
    return result


def run(*arguments, **options):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False, **options)


class Ledger:
    """Stands where the deciding process does."""

    def __init__(self):
        self.values, self.posted = [], []
        self.proposer, self.state = "c0", "voting"
        self.frozen, self.stores = False, ()
        self.live = Live(slot=0, step=8, waiting_for="", suspects=(), stalled=(), unheard_s={}, moving=True,
                         ready_spares=(), phases={}, refused=0, spent_s={})  # fmt: skip

    def add(self, record, **more):
        entry = records.Entry(**{"record": record, "by": "c0", "wall_ns": time.time_ns(), **more})
        self.values.append(records.encode(entry))

    def records(self, kind):
        found = (records.decode(value).record for value in self.values)
        return [record for record in found if isinstance(record, kind)]

    def break_h2(self):
        """h2's GPU dies. By the clocks, every other host saw an error before it did."""
        scene = Scene()
        waits = {3: recv(2, 3), 0: dp(0), 4: dp(0), 1: dp(1), 5: dp(1)}
        for rank, op in waits.items():
            scene.report(rank, op, noticed=True, role="symptom", wall_ns=10**6 * rank)
        scene.fault(2, "device", wall_ns=40 * 10**6, still_s=6.1)  # as long as the others
        scene.events[-1] = replace(scene.events[-1], text=HOSTILE)
        self.add(records.Begin(replace(scene.job, spares=("spare0", "spare1"))))
        self.add(records.Healed((0, 1, 2)))
        aside = {"h2": records.Aside("quarantined", scene.verdict().summary, 1)}
        plan = records.Plan(epoch=1, scope="partial", trigger="failure", reason="h2 failed",
                            closings=(records.Closing(1, "confirmed", "a log or a process's exit shows it", aside),),
                            replicas=(1,), moves={2: "spare0", 3: "spare1"}, incidents=(1,))  # fmt: skip
        data = bundle.encode(scene.bundle())
        self.add(records.Ruling(scene.verdict(), data, plan, spent_s={"decide": 0.004}))

    async def status(self):
        while self.frozen:
            await asyncio.sleep(0.01)
        me = Standing("c0", self.state, len(self.values), 0.0)
        return CoordinatorStatus(
            "c0", replace(self.live, slot=me.slot), describe(me, (me,), self.proposer), self.stores
        )

    async def entries(self, since, wait_s=0.0):
        deadline_s = time.monotonic() + wait_s
        while len(self.values) <= since and time.monotonic() < deadline_s:
            await asyncio.sleep(0.01)
        return self.values[since:]

    async def holds_all_events(self, reader) -> bool:
        return True

    async def barrier(self, timeout_s):
        return len(self.values)

    async def request(self, request, request_id, actor, timeout_s):
        request = records.Stop() if isinstance(request, records.StopJob) else request
        self.add(request, request_id=request_id, actor=actor)
        return len(self.values) - 1

    async def copies(self, host, incarnation, lines, needs_all):
        return []

    async def post(self, batch, timeout_s):
        self.posted.append(batch)


def folded(ledger):
    history = History()
    for value in ledger.values:
        history.apply(value)
    return history


def store(folder, errors):
    """Takes each host's errors, as a time and a count."""
    batches = []
    for host, bursts in errors.items():
        times = [at_ns for at_ns, count in bursts for _ in range(count)]
        events = [
            Event(host, 7, "bulk", seq, seq, at_ns, at_ns, 0, 0, "symptom", "abort", "gave up")
            for seq, at_ns in enumerate(times, 1)
        ]
        batches.append(seal(events))
    data = load_config(folder / "firstfault.toml").coordinator("c0").data
    Segments(data / "bulk-0", 600, 1 << 20, 60).append(batches)


@contextmanager
def reserved_port():
    """Bound but not listening, so that it refuses connections and nobody else takes it."""
    with socket.socket() as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        yield sock.getsockname()[1]


@contextmanager
def serving(folder, ledger, *, secure=False, name="c0", **tables):
    """Yields the API's URL. The configuration is folder/firstfault.toml."""
    with reserved_port() as port:
        data = {"coordinator": [{"name": name, "port": 1, "api_port": port}], **tables}
        if secure:
            write_credentials(folder / "credentials", {name: "127.0.0.1"}, ["h0"])
            data["credentials"] = "credentials"
        (folder / "firstfault.toml").write_text(dump_toml(data))
        config = load_config(folder / "firstfault.toml")
        running = []

        async def serve_until_cancelled():
            running.append(asyncio.current_task())
            with suppress(asyncio.CancelledError):
                await serve(config, name, ledger)

        thread = threading.Thread(target=asyncio.run, args=(serve_until_cancelled(),))
        thread.start()
        url = f"{'https' if secure else 'http'}://127.0.0.1:{port}"
        try:
            until(lambda: _answers(url))
            yield url
        finally:
            running[0].get_loop().call_soon_threadsafe(running[0].cancel)
            thread.join()


def _answers(url):
    with suppress(httpx.TransportError):
        return httpx.get(url, verify=False, trust_env=False)
