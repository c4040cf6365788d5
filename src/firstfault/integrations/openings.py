"""Lets a new lead set up what a hook sets up only in rank 0, such as a log file or a timer.

Each hook that runs as training begins is watched. One that asks whether it is in rank 0, and is
not, is run again when this replica first leads. That must change nothing that is trained. So its
owner keeps whatever it has been given meanwhile, and a hook that changed the model is left alone.

A hook that opens an epoch often changes the data or a rate, which must not happen twice. So it is
run again only if a later hook of its owner fails in the new lead for want of something.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, ExitStack
from functools import partial, wraps
from types import MethodType
from typing import Any, NamedTuple, TypeVar

import torch

from firstfault.integrations import begun_files, contents, world
from firstfault.integrations.meetings import alone
from firstfault.integrations.together import Together
from firstfault.torch.state.randomness import aside

T = TypeVar("T")
Keeping = Callable[[Any], AbstractContextManager[None]]


class _Missed(NamedTuple):
    owner: Any
    hook: Callable[[], object]
    before: dict[str, Any]  # its owner's attributes


class Openings:
    def __init__(
        self, together: Together, model: torch.nn.Module, updaters: Callable[[], Iterable[Any]]
    ) -> None:
        """`updaters` gives the optimizers and their schedules."""
        self._together, self._model, self._updaters = together, model, updaters
        self._missed: list[_Missed] = []
        self._of_the_epoch: list[tuple[Any, Callable[[], object]]] = []  # likewise
        self._guards = ExitStack()

    def watch(self, owner: Any, hooks: Sequence[str]) -> None:
        """The next call of each."""

        def watched(hook: str) -> Callable[..., Any]:
            def call(*arguments: Any, **options: Any) -> Any:
                del vars(owner)[hook]
                return self.run(owner, partial(getattr(owner, hook), *arguments, **options))

            return call

        vars(owner).update({hook: watched(hook) for hook in hooks if hook not in vars(owner)})

    def run(self, owner: Any, hook: Callable[[], T]) -> T:
        if self._together.job.leads:
            return hook()
        before, marks, asked = dict(vars(owner)), self._marks(), world.Lead.asked
        result = hook()
        if asked != world.Lead.asked and marks == self._marks():
            self._missed.append(_Missed(owner, hook, before))
        return result

    def note_epoch(self, hook: str, owners: Sequence[Any], call: Callable[[Any], object]) -> None:
        """As `call` is about to run that hook of each."""
        self.end_epoch()
        own = (each for each in owners if hook in _own_hooks(each))
        missed = () if self._together.job.leads else own
        self._of_the_epoch = [(each, partial(call, each)) for each in missed]

    def end_epoch(self) -> None:
        self._guards.close()

    def catch_up(self, keeping: Keeping) -> None:
        """In a replica that leads. `keeping` puts back what a framework saves of an owner."""
        missed, self._missed = self._missed, []
        kept = [_given_since(each.owner, each.before) for each in missed]
        for (owner, hook, _), attributes in zip(missed, kept, strict=True):
            unchanged = *self._model.parameters(), *self._model.buffers()
            with contents.kept(owner, self._updaters(), unchanged):
                _run_again(owner, hook, attributes, keeping)
        of_the_epoch, self._of_the_epoch = self._of_the_epoch, []
        for owner, hook in of_the_epoch:
            self._guard(owner, hook, keeping)

    def _guard(self, owner: Any, opening: Callable[[], object], keeping: Keeping) -> None:
        due = [opening]

        def guarded(hook: str) -> Callable[..., Any]:
            """A method, since a module may be pickled with it."""
            plain = getattr(owner, hook)

            @wraps(getattr(type(owner), hook))
            def call(_: Any, *arguments: Any, **options: Any) -> Any:
                try:
                    return plain(*arguments, **options)
                except (AttributeError, LookupError, TypeError):
                    if not due:
                        raise
                _run_again(owner, due.pop(), {}, keeping)
                return plain(*arguments, **options)

            call.__name__ = hook  # by which it is unpickled
            return MethodType(call, owner)

        for hook in _own_hooks(owner) - vars(owner).keys():
            vars(owner)[hook] = guarded(hook)
            self._guards.callback(vars(owner).pop, hook, None)

    def _marks(self) -> list[object]:
        tensors = *self._model.parameters(), *self._model.buffers()
        plain = [each for each in tensors if not torch.nn.parameter.is_lazy(each)]
        modules = self._model.modules()
        hooks = [(len(each._forward_hooks), len(each._forward_pre_hooks)) for each in modules]
        found = [(id(e), e._version, e.requires_grad, len(e._backward_hooks or ())) for e in plain]
        return [*found, *hooks]


def _run_again(
    owner: Any, hook: Callable[[], object], kept: dict[str, Any], keeping: Keeping
) -> None:
    with aside(), alone(), keeping(owner), begun_files.kept():
        hook()
        vars(owner).update(kept)


def _own_hooks(owner: Any) -> set[str]:
    kinds = (each for each in type(owner).__mro__ if not world.is_a_frameworks(each.__module__))
    found = ((name, each) for kind in kinds for name, each in vars(kind).items())
    return {name for name, each in found if name.startswith("on_") and callable(each)}


def _given_since(owner: Any, before: dict[str, Any]) -> dict[str, Any]:
    now = vars(owner).items()
    return {name: each for name, each in now if each is not None and each is not before.get(name)}
