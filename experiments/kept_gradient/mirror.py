"""A group of two whose other twin is the rank itself, so that no network hides a copy's cost."""

import threading
from types import SimpleNamespace

from firstfault.torch.transport.groups import Group


def mirror(reduce=lambda tensor: None) -> Group:
    def done(*_):
        return lambda: None

    backend = SimpleNamespace(
        home=lambda device: device,
        reduce=lambda tensor, _=False: done(reduce(tensor)),
        messages=SimpleNamespace(exchange=lambda data: [data, data]),
        abort=done,
        close=done,
    )
    has_formed = threading.Event()
    listener = SimpleNamespace(formed=lambda _: has_formed.set(), failed=done)
    group = Group(1, [0, 1], 0, lambda *_: backend, listener)
    has_formed.wait()
    return group
