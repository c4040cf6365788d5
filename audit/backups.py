"""Backs up coordinators that other threads are breaking, and reads each backup as a user would."""

import json
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from audit.cluster import FIRSTFAULT
from audit.records import FATAL
from audit.world import World

GAP_S = 20


def back_up(world: World, rng: random.Random) -> None:
    time.sleep(GAP_S)
    cluster, sent_s = world.cluster, time.time()
    node, folder = rng.choice(cluster.coordinators), cluster.folder / "backup"
    config = cluster.folder / node / "firstfault.toml"
    command = [FIRSTFAULT, "backup", "--name", node, str(folder), "--config", str(config)]
    done = subprocess.run(command, capture_output=True, text=True)
    held = _read(folder) if folder.exists() else None
    said = {"code": done.returncode, "error": done.stderr}
    world.history.note("backup", node=node, sent_s=sent_s, held=held, **said)
    shutil.rmtree(folder, ignore_errors=True)


def _read(folder: Path) -> dict[str, Any]:
    def ask(*words: str) -> bytes:
        command = [FIRSTFAULT, *words, "--json", "--data-dir", str(folder)]
        return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout

    found = (ask("events", "--grep", text, "--limit", "0") for text in ("audit-post", FATAL))
    events = b"".join(found).splitlines()
    rows = json.loads(ask("history", "--last", "1000000"))
    return {
        "records": [[row["slot"], row["wall_ns"]] for row in rows],
        "events": [json.loads(line)["id"] for line in events],
    }
