"""How coordinators fill each other's gaps, and what the store asks of its disk."""

from msgspec import Struct

from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event, Lane
from firstfault.store.holdings import Inventory


class Reading(Struct, frozen=True, array_like=True, gc=False):
    """For how long a folder of evidence has been in use. See `store.clock`."""

    folder: int  # random
    run_s: float


class Have(Struct, frozen=True, array_like=True, gc=False, tag="have"):
    """What the sender has synced in a lane: all of it, or with very many streams, a part."""

    lane: Lane
    inventory: Inventory
    lives: dict[str, int] = {}  # as in `Fill`
    clock: Reading | None = None  # its sender's


class FetchPage(Struct, frozen=True, array_like=True, gc=False, tag="fetch"):
    """Asks for the wanted batches on one page of the receiver's disk."""

    lane: Lane
    began_s: float  # names the pass over the pages, so that a late answer to another is known
    page: int | None  # None for the newest
    wanted: Inventory | None  # None for the whole page, when the list would be long
    clock: Reading | None = None  # its sender's


class Fill(Struct, frozen=True, array_like=True, gc=False, tag="fill"):
    lane: Lane
    began_s: float
    page: int | None
    older: int | None  # the page to ask for next; None after the oldest
    batches: tuple[Batch, ...]
    lives: dict[str, int] = {}  # as its sender knows them, so its own among them
    clock: Reading | None = None  # its sender's


class Enquiry(Struct, frozen=True, array_like=True, gc=False, tag="enquiry"):
    """From an API process: is this batch held? The answer is an ack, with no firsts if it is not.

    A post is stamped when it comes, so a repeat must not take the place of the first anywhere.
    """

    header: Batch  # with no payload


class WantCopies(Struct, frozen=True, array_like=True, gc=False, tag="copies?"):
    """From an API process: which of a post's hardware lines are stored already?"""

    ticket: int
    host: str
    incarnation: int  # of the post's own stream
    lines: tuple[int, ...]  # their digests


class Copies(Struct, frozen=True, array_like=True, gc=False, tag="copies"):
    ticket: int
    lane: Lane
    # Each is a line's digest, and a copy with no text. None while the search waits or runs.
    found: tuple[tuple[int, Event], ...] | None
    is_repaired: bool  # so the answer counts toward a majority


class Alive(Struct, frozen=True, array_like=True, gc=False, tag="alive"):
    """Between gateways, each round. One that hears too few cannot tell what it lacks."""


class Findings(Struct, frozen=True, array_like=True):
    """What a reader has seen of one folder's segments. Only their writer knows if that is all."""

    read_to: dict[int, int] = {}  # by number: the end of the last good record
    holes: frozenset[tuple[int, int, int]] = frozenset()  # number, start and end, until checked


class Confirm(Struct, frozen=True, array_like=True, gc=False, tag="confirm"):
    """From a store's own API process, before it calls a search complete."""

    lane: Lane
    ticket: int
    findings: Findings = Findings()


class Confirmation(Struct, frozen=True, array_like=True, gc=False, tag="confirmation"):
    """The store holds every batch that was acknowledged before it was first asked."""

    ticket: int


class WantListing(Struct, frozen=True, array_like=True, gc=False, tag="list"):
    lane: Lane
    ticket: int
    since: int | None  # the `count` of an earlier listing; None for all that the peer holds


class Listing(Struct, frozen=True, array_like=True, gc=False, tag="listing"):
    lane: Lane
    ticket: int
    since: int | None
    count: int  # of batches that its sender has stored since it started
    inventory: Inventory | None  # None while its sender is not repaired
    lives: dict[str, int] = {}  # as in `Fill`


StoreMessage = Have | FetchPage | Fill | WantListing | Listing


class Store(Struct, frozen=True, gc=False):
    """Append these and sync them, then call `on_stored`."""

    lane: Lane
    batches: tuple[Batch, ...]


class LoadPage(Struct, frozen=True, gc=False):
    """Read the page that `fetch` names, then call `on_loaded`. If that fails, do nothing."""

    lane: Lane
    peer: str
    fetch: FetchPage
