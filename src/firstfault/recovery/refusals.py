"""A request that was refused is never carried out.

An earlier try under the same id may still wait at a coordinator that is paused, or on the network.
So a refusal is recorded before it is told, and no request is recorded after its refusal. Whichever
of the two the ledger has first is the answer to every try.
"""

from collections.abc import Container
from hashlib import sha256

TOPIC = "refused"  # of the note that records one


class Refused(Exception):
    """A request that changes nothing, with the reason for the operator."""


def refusal_id(request_id: str) -> str:
    return f"{TOPIC}/{sha256(request_id.encode()).hexdigest()[:32]}"


def require_unrefused(request_id: str, recorded: Container[str]) -> None:
    if refusal_id(request_id) in recorded:
        raise Refused("a request with this request_id has been refused; give a new one")
