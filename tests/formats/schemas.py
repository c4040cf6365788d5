"""Fingerprints of the types that each format holds. Before a release, record them:

python -m tests.formats.schemas
"""

import hashlib
import json
import pkgutil
from pathlib import Path

import msgspec

KEPT = Path(__file__).with_name("fingerprints.json")

# Each format's constant, and the types that are written under it.
SCHEMAS = {
    "store.logfile:VERSION": ["evidence.batch:Batch", "evidence.batch:Event"],
    "store.extent:VERSION": ["store.extent:Extent"],
    "ledger.memory:FORMAT": ["ledger.memory:Fact"],
    "records:FORMAT": ["records:Entry"],
    "attribution.bundle:FORMAT": ["attribution.bundle:Bundle"],
    "agent.core.contract:MEMORY_FORMAT": ["agent.core.contract:Memory"],
    "rank.run_folder:FORMAT": ["rank.run_folder:Assignment", "job.spec:Job", "job.view:View"],
    "rank.board:FORMAT": ["rank.progress:Progress"],
    "rank.disk:MAGIC": [
        "rank.lineages:Intent",
        "torch.checkpoints.saving:Late",
        "torch.checkpoints.slices:Index",
        "torch.checks.updates:Update",
    ],
    "torch.state.snapshot:FORMAT": ["torch.loop.course:Course", "torch.state.snapshot:Manifest"],
    "torch.checks.resume:FORMAT": ["torch.checks.resume:NextStep"],
    "torch.checkpoints.foreign:FORMAT": ["torch.loop.bookmark:Bookmark"],
    "evidence.logs.patterns:FORMAT": ["evidence.logs.patterns:PatternFile"],
    "sim.history:FORMAT": ["sim.history:Observation"],
    "sim.outcome:FORMAT": ["sim.outcome:Outcome"],
    "wire.frames:VERSION": [
        "wire.frames:Hello",
        "coordinator.core:FromHost",
        "coordinator.core:FromPeer",
        "rank.driver.messages:Message",
    ],
    "agent.shell.datagrams:FORMAT": ["agent.shell.datagrams:_Envelope"],
}


def find(name):
    return pkgutil.resolve_name(f"firstfault.{name}")


def version_of(constant):
    value = find(constant)
    return str(int(value.split()[-1] if isinstance(value, bytes) else value))


def fingerprint(types):
    described = _described(msgspec.inspect.multi_type_info(types), [])
    return hashlib.sha256(json.dumps(described).encode()).hexdigest()[:16]


def _described(info, seen):
    """What reaches the bytes: fields, their order, their types and their tags, but no class's name."""
    if isinstance(info, tuple):
        return [_described(each, seen) for each in info]
    if isinstance(info, msgspec.inspect.Field):
        default = info.default if isinstance(info.default, int | float | str) else None
        if info.name == "rules_version":  # which is always written, and is a version of its own
            default = None
        return [info.encode_name, info.required, default, _described(info.type, seen)]
    if isinstance(info, msgspec.inspect.UnionType):
        return sorted(json.dumps(_described(each, seen)) for each in info.types)
    if isinstance(info, msgspec.inspect.EnumType):
        return [each.value for each in info.cls]
    if not isinstance(info, msgspec.inspect.Type):
        return ascii(info)
    if (cls := getattr(info, "cls", None)) in seen:
        return seen.index(cls)
    parts = {name: getattr(info, name, None) for name in _PARTS}
    inside = [*seen, cls] if cls else seen
    given = {name: _described(each, inside) for name, each in parts.items() if each is not None}
    return [type(info).__name__, given]


_PARTS = "fields", "tag", "array_like", "item_type", "item_types", "key_type", "value_type"
_PARTS += "values", "type"


def record():
    kept = json.loads(KEPT.read_text())
    for constant, types in SCHEMAS.items():
        now = fingerprint([*map(find, types)])
        kept.setdefault(constant, {}).setdefault(version_of(constant), now)
    KEPT.write_text(json.dumps(kept, indent=1) + "\n")


if __name__ == "__main__":
    record()
