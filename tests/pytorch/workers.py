"""Ends loaders' workers, as the end of their process would."""

import gc

from torch.utils.data.dataloader import _BaseDataLoaderIter

from firstfault.torch.state import heap


def end_workers():
    """Left to the collector, an iterator loses its queues first, and waits 5 s for each worker."""
    for each in heap.instances_of(_BaseDataLoaderIter):
        getattr(each, "_shutdown_workers", int)()
    gc.collect()
