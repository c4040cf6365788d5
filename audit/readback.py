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
    api = world.api
    for node in api.nodes:
        world.wait(f"{node}'s ledger", lambda node=node: api.read_ledger(node, 0, final=True))
    rows = api.get(api.nodes[0], "/v1/incidents")
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda row: _replay(world, row["number"]), rows.json() if rows else []))


def _replay(world: World, number: int) -> None:
    bundles = [b for node in world.api.nodes if (b := world.api.read_incident(node, number))]
    if bundles:
        path = world.cluster.folder / f"bundle-{number}"
        path.write_bytes(bundles[number % len(bundles)])
        done = subprocess.run([FIRSTFAULT, "replay", path, "--json"], capture_output=True)
        world.history.note("replay", number=number, output=(done.stdout or done.stderr).decode())
