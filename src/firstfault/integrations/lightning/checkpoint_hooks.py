"""The state that a module or a callback keeps by `on_save_checkpoint` and `on_load_checkpoint`.

Both hooks are given the whole of Lightning's checkpoint. Only what the first adds or replaces is
kept, since the job holds the rest already, and the script's `hyper_parameters` need not be plain.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from typing import Any

from lightning.pytorch import Callback
from lightning.pytorch.utilities.model_helpers import is_overridden

from firstfault.integrations.meetings import alone

Change = tuple[Sequence[Any], Any]  # the keys that lead to a value, and that value


@alone()
def save(trainer: Any) -> list[Change]:
    module, callbacks = trainer.lightning_module, _callbacks(trainer)
    has_its_own = is_overridden("on_load_checkpoint", module)
    if not (callbacks or has_its_own):
        return []
    hooked = _branches_of(plain := _unhooked(trainer))
    for each in callbacks:
        each.on_save_checkpoint(trainer, module, hooked)
    if has_its_own:
        module.on_save_checkpoint(hooked)
    return list(_changes((), plain, hooked))


@alone()
def load(trainer: Any, changes: Sequence[Change], of_callbacks: dict[str, Any] | None) -> None:
    """`of_callbacks` are their saved states, or None if their hooks had no part in the save."""
    module, callbacks = trainer.lightning_module, _callbacks(trainer) * (of_callbacks is not None)
    if not (callbacks or is_overridden("on_load_checkpoint", module)):
        return
    checkpoint = _branches_of(_unhooked(trainer))
    checkpoint["callbacks"] |= {key: each for key, each in (of_callbacks or {}).items() if each}
    for (*keys, last), value in changes:
        branch = checkpoint
        for key in keys:
            branch = branch[key] if isinstance(branch, list) else branch.setdefault(key, {})
        branch[last] = value
    module.on_load_checkpoint(checkpoint)
    for each in callbacks:
        each.on_load_checkpoint(trainer, module, checkpoint)


def _callbacks(trainer: Any) -> list[Any]:
    """Less Lightning's own, whose averaged modules are tracked as they are."""
    hooked = (e for e in trainer.callbacks if is_overridden("on_load_checkpoint", e, Callback))
    return [e for e in hooked if not e.on_load_checkpoint.__module__.startswith("lightning.")]


def _unhooked(trainer: Any) -> Any:
    with ExitStack() as undo:
        for each in trainer.lightning_module, *trainer.callbacks:
            own = vars(each).pop("on_save_checkpoint", None)
            undo.callback(vars(each).update, {"on_save_checkpoint": own} if own else {})
            undo.callback(vars(each).pop, "on_save_checkpoint")
            vars(each)["on_save_checkpoint"] = lambda *_: None
        return trainer._checkpoint_connector.dump_checkpoint(False)


def _branches_of(tree: Any) -> Any:
    """New containers around the same leaves."""
    if isinstance(tree, dict):
        (branches := tree.copy()).update({key: _branches_of(each) for key, each in tree.items()})
        return branches
    return list(map(_branches_of, tree)) if type(tree) is list else tree


def _changes(keys: tuple[Any, ...], plain: Any, hooked: Any) -> Iterator[Change]:
    if isinstance(plain, dict) and isinstance(hooked, dict):
        for key, each in hooked.items():
            if key in plain:
                yield from _changes((*keys, key), plain[key], each)
            else:
                yield (*keys, key), each
    elif type(plain) is type(hooked) is list and len(plain) == len(hooked):
        for at, pair in enumerate(zip(plain, hooked, strict=True)):
            yield from _changes((*keys, at), *pair)
    elif plain is not hooked:
        yield keys, hooked
