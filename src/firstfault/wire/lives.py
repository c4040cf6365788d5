"""Coordinators' lives, and whose word is enough for one that has forgotten everything.

Every start of a coordinator begins a *life*. Every vote and acknowledgement names the latest life
of each coordinator that its sender knows of, and a reply from a life that is over does not count.
A new life has all that it may have forgotten once it has copied a majority without itself,
all of them sound; or else all of its peers, in copies that show one moment.

An absent coordinator can be *excused*: it is given a life that no process has, so that whatever it
still says is void, and it must catch up when it returns. A peer *covers* for it once that peer has
copied a majority that knew of the excusal. It then holds all that the absent one vouched for, so a
copy from it counts for them both.

Only the latest excusal counts, and never for the excused itself. So a new life really hears from
one short of a majority, which is enough to meet any majority that lacks the excused, and to learn
of a later excusal or of that member's return. journal/a-majority-that-is-up.md has the argument.
"""

import zlib
from collections.abc import Collection, Mapping

from firstfault.wire.members import Members

# For each coordinator, the latest known of its lives: a crash vector. Never changed in place.
Lives = dict[str, int]

NONCE_BITS = 30  # a life is a rising number, then random bits that tell equal numbers apart
EXCUSAL = "*"  # in `Lives`, the key of the latest excusal's life. No coordinator has this name


def excusing(name: str, lives: Lives) -> Lives:
    """What to add to `lives` to excuse this member. It outranks every earlier excusal."""
    number = (max(lives.values()) >> NONCE_BITS) + 1
    life = number << NONCE_BITS | zlib.crc32(name.encode()) % (1 << NONCE_BITS)
    return {name: life, EXCUSAL: life}


def excused(lives: Lives, members: Members) -> str:
    """Which member is excused, and is not known to have come back; "" if nobody."""
    life = lives.get(EXCUSAL)
    return next((name for name in members.names if life and lives.get(name) == life), "")


def excusal(lives: Lives, members: Members) -> int:
    """The life that stands for whoever is excused; 0 if nobody is."""
    return lives[EXCUSAL] if excused(lives, members) else 0


def are_enough(covers: Collection[int], lives: Lives, members: Members) -> bool:
    """`covers` has an item for each sound peer that was copied: the excusal that it covered."""
    covered = bool(life := excusal(lives, members)) and life in covers
    return len(covers) + covered >= members.majority


def show_one_moment(copies: Mapping[str, Lives], lives: Lives) -> bool:
    """Whether each copy was made after all these peers' present lives had begun.

    Otherwise a record could pass from a peer that is copied later to one that was copied earlier,
    while their disks are lost in turn, and be in neither copy.
    """
    return all(knew.get(peer, 0) >= lives[peer] for knew in copies.values() for peer in copies)
