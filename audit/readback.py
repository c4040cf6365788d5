"""The end of a run: every coordinator's whole account, and a replay of every verdict."""

import collections
import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

from audit.cluster import FIRSTFAULT
from audit.world import Stuck, World

PAGE_EVENTS = 5000


class Events:
    """Follows one coordinator's stored events from the start."""

    def __init__(self, world: World, node: str) -> None:
        self._api, self._node = world.api, node
        self._cursor: dict[str, str] = {}
        self.posted: dict[str, list[str]] = collections.defaultdict(list)
        self.storm: set[int] = set()

    def read_on(self) -> bool:
        """Says whether it reached the end."""
        while answer := self._api.get(self._node, "/v1/events", limit=PAGE_EVENTS, **self._cursor):
            page = answer.json()
            for event in page["events"]:
                _, storm, number = event["text"].partition("audit-storm ")
                if storm:
                    self.storm.add(int(number))
                elif "NVRM" in event["text"]:
                    self.posted[event["id"]].append(event["text"])
            self._cursor = {"cursor": page["cursor"]}
            if not page["more"]:
                return True
        return False


def read_events(world: World, node: str, posted: set[str], storm_lines: int) -> None:
    """Gaps are filled in the background, so this waits. The checks judge what is left out."""
    events = Events(world, node)
    with contextlib.suppress(Stuck):
        world.wait(
            "all events",
            lambda: (
                events.read_on()
                and posted <= events.posted.keys()
                and len(events.storm) >= storm_lines
            ),
        )
    missing = sorted(set(range(storm_lines)) - events.storm)
    world.history.note("stored", node=node, events=events.posted, storm_missing=missing)


def read_decisions(world: World) -> None:
    """Costs are read again once every coordinator has restarted."""
    api, cluster = world.api, world.cluster
    world.wait("every ledger, at rest", api.read_final_ledgers)
    numbers = {number for node in api.nodes for number in api.read_costs(node)}
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda number: _replay(world, number), numbers))
    for node in api.nodes:
        cluster.kill(node)
        cluster.start(node)
    for node in api.nodes:
        world.wait(f"{node} to catch up at the end", lambda node=node: world.repaired(node))
        api.read_costs(node, final=True)


def _replay(world: World, number: int) -> None:
    """With the recorded verdict beside the bundle, `replay` also verifies its certificates."""
    copies = [c for node in world.api.nodes if (c := world.api.read_incident(node, number))]
    if copies:
        verdict, bundle = copies[number % len(copies)]
        folder = world.cluster.folder / f"incident-{number}"
        folder.mkdir()
        (folder / "verdict.json").write_bytes(verdict)
        (folder / "bundle").write_bytes(bundle)
        command = [FIRSTFAULT, "replay", str(folder / "bundle"), "--json"]
        done = subprocess.run(command, capture_output=True)
        output, error = done.stdout.decode(), done.stderr.decode()
        world.history.note(
            "replay", number=number, output=output, code=done.returncode, error=error
        )
