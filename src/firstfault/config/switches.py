"""A site's switches, from `[[job.switches]]` tables or from Slurm's topology.conf.

As in Slurm, keys are in any case, a value may be quoted, `#` begins a comment, a backslash
continues a line, and `Include` reads another file. A block counts as a leaf switch. The output of
`scontrol show topology` is read too: there an upper switch repeats the hosts of those below it.
"""

import re
from collections.abc import Iterator
from pathlib import Path

from firstfault.config.endpoints import MAX_FILE_BYTES
from firstfault.config.loading import ConfigError, Hostlist, Name, Table, read_text
from firstfault.job import hostlist
from firstfault.job.switches import MAX_SWITCHES, Switch

MAX_FILES = 256

_PAIR = re.compile(r'\s*+([\w.]++)\s*+=\s*+(?:"([^"]*+)"|(?!\w++=)([^\s"]*+)|)')
_INCLUDE = re.compile(r'include\s+"?([^"]+)"?', re.IGNORECASE)
_OF_BLOCKS = "aggregatedblock"  # a row that only repeats the hosts of several blocks
_KEYS = ("switchname", "blockname", "nodes", "switches")
_UNUSED_KEYS = ("linkspeed", "level", "blocksizes", "blocksize", "blockindex", _OF_BLOCKS)


class SwitchTable(Table):
    name: Name
    hosts: Hostlist = ()
    switches: Hostlist = ()

    def spec(self) -> Switch:
        return Switch(self.name, hostlist.compress(self.hosts), hostlist.compress(self.switches))


def read_slurm(path: Path) -> tuple[Switch, ...]:
    """Raises ConfigError for a line that cannot be read. `Fabric` checks the whole."""
    found: list[Switch] = []
    for file, number, line in _lines(path, {}):
        try:
            found += _switch(_pairs(line))
        except ValueError as error:
            raise ConfigError(str(file), [f"line {number}: {error}"]) from None
        if len(found) > MAX_SWITCHES:
            raise ConfigError(str(file), [f"it passes the limit of {MAX_SWITCHES:,} switches"])
    if not found:
        raise ConfigError(str(path), ["it has no line with SwitchName= or BlockName="])
    return tuple(found)


def _lines(path: Path, sizes: dict[Path, int]) -> Iterator[tuple[Path, int, str]]:
    """Each whole line, with where it ends. `sizes` has the files that have been read."""
    text, parts = read_text(path), []
    if path.resolve() in sizes:
        raise ConfigError(str(path), ["it is included twice, or includes itself"])
    sizes[path.resolve()] = len(text)
    if len(sizes) > MAX_FILES or sum(sizes.values()) > MAX_FILE_BYTES:
        limit = f"{MAX_FILES} files or {MAX_FILE_BYTES >> 20} MiB"
        raise ConfigError(str(path), [f"including it passes the limit of {limit}"])
    for number, raw in enumerate([*text.splitlines(), ""], 1):
        said = raw.partition("#")[0].rstrip()
        parts.append(said.removesuffix("\\"))
        if said.endswith("\\"):
            continue
        line, parts = "".join(parts).strip(), []
        if included := _INCLUDE.fullmatch(line):
            yield from _lines(path.parent / included[1], sizes)
        elif line:
            yield path, number, line


def _pairs(line: str) -> dict[str, str]:
    pairs, at = {}, 0
    while at < len(line):
        if not (pair := _PAIR.match(line, at)):
            raise ValueError(f"{line[at : at + 60].strip()!a} is not like Key=value")
        key, at = pair[1].lower(), pair.end()
        if key not in _KEYS + _UNUSED_KEYS:
            raise ValueError(f"{pair[1][:60]} is no key of Slurm's tree or block topology")
        if key in pairs:
            raise ValueError(f"it gives {pair[1]} twice")
        pairs[key] = (pair[2] or pair[3] or "").removeprefix("(null)")
    return pairs


def _switch(pairs: dict[str, str]) -> list[Switch]:
    if pairs.keys().isdisjoint(_KEYS) or _OF_BLOCKS in pairs:
        return []
    name, below = pairs.get("switchname") or pairs.get("blockname"), pairs.get("switches", "")
    if not name:
        raise ValueError("it has no SwitchName or BlockName")
    if not hostlist.is_host_name(name):
        raise ValueError(f"the name {name[:60]!a} is not of letters, digits, '.', '_' and '-'")
    return [Switch(name, "" if below else pairs.get("nodes", ""), below)]
