"""What can happen to a dead coordinator's data directory."""

import random
import shutil
from pathlib import Path

DAMAGE = ("torn", "corrupt", "old", "empty")


def damage(disk: Path, how: str, rng: random.Random) -> None:
    """`old` restores a copy from an earlier death, so some intact deaths leave one."""
    backup = disk.with_name("backup")
    if how == "intact" and (not backup.exists() or rng.random() < 0.3):
        shutil.rmtree(backup, ignore_errors=True)
        shutil.copytree(disk, backup)
    elif how in ("old", "empty"):
        shutil.rmtree(disk)
        if how == "old":
            shutil.copytree(backup, disk)
    elif how in ("torn", "corrupt"):
        for path in sorted([*disk.rglob("*.log"), *disk.rglob("*.snapshot")]):
            data = bytearray(path.read_bytes())
            if data and how == "torn":
                del data[-rng.randint(1, min(len(data), 2000)) :]
            elif data:
                for _ in range(4):
                    data[rng.randrange(len(data))] ^= 0xFF
            path.write_bytes(data)


def volumes(disk: Path) -> int:
    return len(list(disk.glob("ledger/*.log")))


def possible(disk: Path) -> list[str]:
    return [how for how in DAMAGE if how != "old" or disk.with_name("backup").exists()]
