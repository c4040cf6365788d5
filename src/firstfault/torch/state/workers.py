"""Looks into a loader's workers, whose copies of the data set may move while the script's stays.

Each worker surveys its copy as a pass begins, and after its first fetches. It leaves the latest
pass that has changed it in shared memory. What its very first fetch only fills in, as a file's
handle, is no change: a new worker fills that in too.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.sharedctypes import RawArray, RawValue
from typing import Any

from torch.utils.data import get_worker_info
from torch.utils.data.dataloader import _DatasetKind

from firstfault.torch.state import dataloaders
from firstfault.torch.state.edits import Condition, condition_of_all

FETCHES = 2  # of each pass, after which a worker looks


class _Probe:
    """The `worker_init_fn` of one iterator. It can be sent to a worker that is spawned."""

    def __init__(self, workers: int, scripts: Callable[[int], object] | None) -> None:
        self.number = RawValue("q")  # of the pass that is being read
        self.begun = RawArray("q", [-1] * workers)  # the latest that each worker has begun
        self.moving = RawArray("q", workers)  # how many passes reach the last that changed it
        self._scripts = scripts
        self._last: Condition = {}
        self._has_fetched = False

    def __call__(self, worker: int) -> None:
        if self._scripts:
            self._scripts(worker)
        plain, dataset = _DatasetKind.create_fetcher, get_worker_info().dataset

        def create_fetcher(kind: int, read: Any, *rest: Any) -> Any:
            if read is not dataset:  # the data set has a loader of its own
                return plain(kind, read, *rest)
            self._look(worker, dataset, rest[1], self.begun[worker])
            fetcher = plain(kind, read, *rest)
            self.begun[worker] = self.number.value
            fetcher.fetch = self._watched(worker, fetcher)
            return fetcher

        _DatasetKind.create_fetcher = create_fetcher

    def _watched(self, worker: int, fetcher: Any) -> Callable[[Any], Any]:
        plain, left = fetcher.fetch, iter(range(FETCHES))

        def fetch(indices: Any) -> Any:
            try:
                return plain(indices)
            finally:
                if next(left, None) is not None:
                    self._look(worker, fetcher.dataset, fetcher.collate_fn, self.begun[worker])
                    self._has_fetched = True

        return fetch

    def _look(self, worker: int, dataset: object, collate: object, after_pass: int) -> None:
        before, self._last = self._last, condition_of_all({"dataset": dataset, "collate": collate})
        names = {name for name, _ in before.items() ^ self._last.items()}
        if any(self._has_fetched or before.get(name) for name in names):
            self.moving[worker] = after_pass + 1

    def passes(self) -> int:
        """A worker that has yet to look may have been changed by any."""
        number: int = self.number.value
        both: Iterator[tuple[int, int]] = zip(self.begun, self.moving, strict=True)
        return max(n if begun in (number, -1) else max(n, number) for begun, n in both)


@contextmanager
def watching(source: object, number: int) -> Iterator[None]:
    """While a stream reads that pass. The script's own reads start workers with no probe."""
    with ExitStack() as undo:
        for loader in _loaders(source):
            undo.callback(setattr, loader, "worker_init_fn", loader.worker_init_fn)
            loader.worker_init_fn = new = _Probe(loader.num_workers, loader.worker_init_fn)
            for probe in filter(None, (new, _probe_of(loader))):
                probe.number.value = number
        yield


def drop_unwatched(source: object) -> None:
    """As a pass opens: those that the script has started, unless they hold a loaded state."""
    for loader in _loaders(source):
        is_loaded = getattr(loader, "_initial_iter_for_state_dict", False)
        if loader.persistent_workers and not (_probe_of(loader) or is_loaded):
            loader._iterator = None


def earlier_passes(source: object, number: int) -> int:
    """How many of them new workers must read, to stand as these did when that pass began."""
    kept = (each for each in _loaders(source) if each.persistent_workers)
    probes = (_probe_of(each) for each in kept if each._iterator is not None)
    return min(number, max((each.passes() if each else number for each in probes), default=0))


def move_their_data(source: object) -> bool:
    return any(any(each.moving) for each in map(_probe_of, _loaders(source)) if each)


def _loaders(source: object) -> list[Any]:
    """Workers that neither persist nor begin from a state do in a new process as they did."""
    found = (each for each in dataloaders.within(source) if each.num_workers)
    return [each for each in found if each.persistent_workers or hasattr(each, "state_dict")]


def _probe_of(loader: Any) -> _Probe | None:
    given = getattr(loader._iterator, "_worker_init_fn", None)
    found = given, *getattr(given, "args", ())  # PyTorch wraps that of a data pipe
    return next((each for each in found if type(each) is _Probe), None)
