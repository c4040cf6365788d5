"""The clusters that are audited, and their configuration files."""

import json
from dataclasses import dataclass
from typing import Any

DEFAULT_TIMEOUT_S = 600


@dataclass(frozen=True)
class Shape:
    name: str
    coordinators: int
    pp: int
    dp: int
    spares: int
    ranks_per_host: int = 1
    layout: str = "replica_major"
    swap: str = "replica"
    sit_out: bool = False
    timeout_s: float = 10
    script: str = "elastic"  # or "unchanged", or "counting"
    global_batches: int = 0
    has_host_faults: bool = True
    # Its coordinators are added, moved and retired, and its ledger grows long enough to be trimmed.
    changes: bool = False
    standby: int = 0
    is_planned: bool = False  # an operator's planned work takes the place of most host faults

    @property
    def has_defaults(self) -> bool:
        """Its file has no `[timing]`, so its time-out is longer than the audit waits."""
        return self.timeout_s == DEFAULT_TIMEOUT_S

    @property
    def hosts(self) -> list[str]:
        return [f"h{n}" for n in range(self.pp * self.dp // self.ranks_per_host)]

    @property
    def spare_hosts(self) -> list[str]:
        return [f"spare{n}" for n in range(self.spares)]

    def tables(self) -> dict[str, dict[str, Any]]:
        job = {
            key: getattr(self, key) for key in ("pp", "dp", "ranks_per_host", "layout", "standby")
        }
        job |= {"elastic": self.script != "unchanged"}
        # Generous, so that a busy machine is not itself a fault.
        timing = {"step_s": 1, "collective_timeout_s": self.timeout_s, "resync_s": 20}
        return {
            "job": {**job, "hosts": self.hosts, "spares": self.spare_hosts},
            "timing": {} if self.has_defaults else timing,
            "policy": {"swap": self.swap, "sit_out": self.sit_out, "max_full_restarts": 100},
        }


FULL = (
    Shape("plain", coordinators=5, pp=2, dp=3, spares=3, sit_out=True),
    Shape("shared-hosts", 5, pp=2, dp=4, spares=2, ranks_per_host=2, layout="stage_major"),
    Shape("one-spare", 3, pp=2, dp=3, spares=1, swap="root", sit_out=True),
    # Its stall limit is 50 s, as a real site's is, so a verdict has only 10 s to spare.
    Shape("long-time-out", 3, pp=2, dp=3, spares=2, sit_out=True, timeout_s=75),
    Shape("changing", 3, pp=2, dp=3, spares=3, sit_out=True, changes=True),
    Shape("defaults", 3, pp=2, dp=3, spares=3, sit_out=True, timeout_s=600),
    Shape("unchanged", 3, pp=1, dp=4, spares=3, sit_out=True, timeout_s=600, script="unchanged"),
    Shape("planned", 3, pp=1, dp=2, spares=5, sit_out=True, standby=1, is_planned=True),
    Shape("standby", 3, 2, 2, 5, sit_out=True, script="counting", standby=1),
    Shape("global-batch", 3, 2, 2, 5, sit_out=True, script="counting", standby=1, global_batches=6),
    Shape("healthy", 3, 2, 3, 1, sit_out=True, timeout_s=600, has_host_faults=False, changes=True),
)
SHORT = Shape("short", coordinators=3, pp=1, dp=2, spares=1)


def table(header: str, values: dict[str, Any]) -> str:
    """TOML for strings, numbers, booleans and arrays, which JSON writes alike."""
    return header + "\n" + "".join(f"{key} = {json.dumps(v)}\n" for key, v in values.items())
