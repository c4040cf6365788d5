"""Saves and loads torchdata's `StatefulDataLoader` at any line, which it does not expect.

It keeps a loaded state for its next iterator, and makes an iterator when asked for its state. An
iterator takes its order from the sampler, so none may be made before the script's `set_epoch`.
"""

from typing import Any


def state_of(loader: Any) -> Any:
    waiting = vars(loader).get("next_iter_state") if loader._iterator is None else None
    return waiting or loader.state_dict()


def take_up(loader: Any) -> None:
    """Uses up a loaded state, so that the script's next iterator begins a new pass."""
    if loader._iterator is None or vars(loader).get("_initial_iter_for_state_dict"):
        iter(loader)


def load_with_its_iterator(loader: Any, state: Any) -> None:
    """A load drops the iterator that the script still reads from. So that is made the new one."""
    held = None if vars(loader).get("_initial_iter_for_state_dict") else loader._iterator
    loader.load_state_dict(state)
    if held is not None and loader._iterator is None:
        fresh = iter(loader)
        held.__dict__, fresh.__dict__ = fresh.__dict__, held.__dict__
        loader._iterator = held


def keep_sampler_in_step(loader: Any) -> None:
    """`StatefulDistributedSampler` takes up a new or loaded place only at its first item.

    Until then it reports the pass before, and if no item is read, a load moves the pass after.
    """
    sampler = getattr(loader.batch_sampler, "sampler", loader.sampler)
    if not hasattr(sampler, "next_yielded"):
        return
    plain, is_ours = loader._get_iterator, False

    def make() -> Any:
        nonlocal is_ours
        if is_ours:
            sampler.next_yielded = None
        is_ours = loader.next_iter_state is not None
        sampler.yielded = 0
        made = plain()
        if sampler.next_yielded is not None:
            sampler.yielded = sampler.next_yielded
        return made

    loader._get_iterator = make
