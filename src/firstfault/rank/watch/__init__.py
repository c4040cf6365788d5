"""Publishes the positions of an unchanged torch.distributed script.

The agent puts `site/` first on the script's PYTHONPATH. Python imports `sitecustomize` from it
at start-up, which waits for the script to import torch, and then installs `intercept`. A Python
that ignores that variable gets there by way of `isolated`.

    intercept   hooks into torch, and hands each operation to the observer
    shortcut    does the same at less cost, for NCCL's commonest operations
    observer    follows it from its start to its end
    groups      names its channel, and knows the time-out that the script gave its group
    cpu, cuda   see it start and end, for a backend whose `wait` blocks and for NCCL
    batch       operations that end together: a coalesced call, or a replayed CUDA graph
    threads     tells the script's own operations from those of `async_save`'s thread
    tracker     turns all that, and the hints of `firstfault.watch`, into a position
    publisher   decides which of a rank's processes writes that position
    unjoined    in an elastic job, refuses a script that trains without `join`
"""

import os


def with_hook(python_path: str) -> str:
    site = os.path.join(os.path.dirname(__file__), "site")
    return os.pathsep.join(filter(None, [site, python_path]))
