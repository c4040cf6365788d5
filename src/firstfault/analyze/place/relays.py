"""A label may name the host that passed a line on, and not the one that printed it.

A log service gives every row of slurm-N.out the host that shipped it, and `kubectl logs --prefix`
gives all of mpirun's output the launcher's pod. The lines' own words then say whose they are.
"""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from firstfault.analyze.place.names import NOWHERE, is_opaque, short
from firstfault.analyze.read import paths
from firstfault.analyze.read.logfile import Log, Note


def unlabel(logs: Sequence[Log], listed: Sequence[str]) -> None:
    """One node may run several pods. Then each node has its own, and they are no machines."""
    inner: dict[str, set[str]] = defaultdict(set)  # by label
    paths_of: dict[str, set[str]] = defaultdict(set)
    for log in logs:
        for note in log.notes:
            name, label = _own_word(note), note.who.host
            if label and name not in NOWHERE and not is_opaque(name) and _is_labelled(note):
                inner[label].add(short(name))
                paths_of[label].add(log.path)
    kernels = (part for log in logs if log.is_a_kernels for part in log.path.split("/"))
    machines = {short(name) for part in kernels for name in paths.possible_hosts(part)}
    machines.update(map(short, listed))
    for label, names in inner.items():
        is_alone, others = len(inner) == 1, names - {short(label)}
        are_hosts = not names.isdisjoint((*machines, *map(short, inner)))
        if (len(names) > 1 and (is_alone or are_hosts)) or (is_alone and others & machines):
            relayed = (x for log in logs if log.path in paths_of[label] for x in log.notes)
            for note in relayed:
                if note.who.host == label and not _is_a_kernels(note):
                    note.who = replace(note.who, host=_own_word(note))


def _own_word(note: Note) -> str:
    fields = note.reading.fields
    return str(fields.get("host") or fields.get("printed_by", ""))


def _is_labelled(note: Note) -> bool:
    """Whether its host may be from a label. A line about a whole host has the one that it names."""
    return "host" not in note.reading.fields or (note.is_exit and note.who.is_a_process)


def _is_a_kernels(note: Note) -> bool:
    """The host that ships a job's output ships its own kernel's log too."""
    return not (note.who.is_a_process or {"xid", "sxid", "pci"}.isdisjoint(note.reading.fields))
