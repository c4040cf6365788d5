"""The words that name a fault's targets: `h5`, `h5..h9`, `rack2`, `leader` and so on."""

import re
from collections.abc import Container, Mapping, Sequence

from firstfault.sim.faults import Fault

_COORDINATOR = re.compile(r"c\d+|leader|follower|rest")
_SPAN = re.compile(r"(h|spare)(\d{1,7})\.\.\1(\d{1,7})")


def names_coordinators(word: str, fault: Fault) -> bool:
    if fault.hits == "either":
        return _COORDINATOR.fullmatch(word) is not None
    return fault.hits == "coordinators"


def hosts(word: str, racks: Mapping[str, Sequence[str]]) -> list[str]:
    """The names that a host, a span or a switch stands for, whether or not such hosts exist."""
    if span := _SPAN.fullmatch(word):
        return [f"{span[1]}{number}" for number in range(int(span[2]), int(span[3]) + 1)]
    return list(racks.get(word, [word]))


def coordinators(
    sides: Sequence[Sequence[str]],
    everyone: Sequence[str],
    live: Sequence[str],
    troubled: Container[str],
) -> tuple[tuple[str, ...], ...]:
    """Resolves each side. Followers that no other fault troubles go first, and dead ones last."""
    leader, *others = dict.fromkeys((*live, *everyone))
    named = {word for side in sides for word in side}
    followers = [name for name in others if name not in named]
    followers.sort(key=lambda name: (name not in live, name in troubled))

    def resolve(word: str) -> Sequence[str]:
        if word == "follower":
            return [followers.pop(0)] if followers else []
        return {"leader": [leader], "all": everyone, "rest": []}.get(word, [word])

    chosen = [[name for word in side for name in resolve(word)] for side in sides]
    rest = [name for name in everyone if not any(name in side for side in chosen)]
    return tuple(
        tuple(names + rest if "rest" in side else names)
        for side, names in zip(sides, chosen, strict=True)
    )
