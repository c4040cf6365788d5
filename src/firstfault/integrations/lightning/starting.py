"""What Lightning does in rank 0 as a run starts, made to fit a job that has many starts."""

import copy
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import xxhash
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.cli import SaveConfigCallback
from lightning.pytorch.trainer import call
from torchmetrics import Metric

from firstfault.integrations import resumes
from firstfault.integrations.lightning import checkpoint_hooks, lost_files
from firstfault.integrations.lightning.loggers import Loggers
from firstfault.integrations.meetings import Place
from firstfault.integrations.openings import Openings
from firstfault.integrations.together import Together

_OPENINGS = "on_fit_start", "on_train_start"


class Starting:
    """Of one call of `fit`, `validate`, `test` or `predict`."""

    def __init__(self, trainer: Any, together: Together, loggers: Loggers) -> None:
        self._trainer, self._together, self._watching = trainer, together, ExitStack()
        self._savers = [each for each in trainer.callbacks if isinstance(each, ModelCheckpoint)]
        self._let_the_cli_save_again()
        if trainer.state.fn == "fit":
            trainer._checkpoint_connector._restore_modules_and_callbacks = self._resume
            trainer.fit_loop.run = partial(self._fit, trainer.fit_loop.run)
            self._openings = self._watch_openings()
            loggers.on_leading = partial(self._openings.catch_up, self._keeping)

    def place_the_savers(self) -> None:
        """Their folder may have the id of a logger's run, which only the first lead has made."""
        together = self._together
        for each in self._savers if self._trainer.state.fn == "fit" else ():
            found = together.meetings.gather(each.dirpath, place=Place("the savers' folders"))
            if len({each.dirpath, *found}) > 1:
                name = _named((together.folder, each.state_key))
                each.dirpath = together.settle(f"saver-{name}", found[0])

    def end(self) -> None:
        self._watching.close()

    def note_epoch(self, drawing: Callable[[], AbstractContextManager[None]]) -> None:
        trainer, module = self._trainer, self._trainer.lightning_module

        def call(owner: Any) -> None:
            with drawing():
                owner.on_train_epoch_start(*[trainer, module] * (owner is not module))

        self._openings.note_epoch("on_train_epoch_start", [*trainer.callbacks, module], call)

    def end_training(self) -> None:
        self._openings.end_epoch()

    def _fit(self, plain: Callable[[], None]) -> None:
        """Callbacks hear of an error before the strategy does, and may save on it."""
        try:
            plain()
        except BaseException:
            self._together.note_failure()
            raise

    def _resume(self, path: Any = None, *more: Any, **options: Any) -> None:
        """The job's state takes its place. By a final one, Lightning would skip the job's loop."""
        connector, together = self._trainer._checkpoint_connector, self._together
        del connector._restore_modules_and_callbacks
        resumes.check(together, "ckpt_path", path, self._is_the_latest)
        path = None if together.has_begun else path
        connector._restore_modules_and_callbacks(path, *more, **options)

    def _is_the_latest(self, checkpoint: str) -> bool:
        """Of the job's own in that folder, where `last.ckpt` is written just after its like."""
        path, lasts = Path(checkpoint), tuple(each.CHECKPOINT_NAME_LAST for each in self._savers)
        saved = {Path(os.path.realpath(each)) for each in lost_files.ever_saved(self._together)}
        beside = [each for each in saved if each.parent == path.parent and each.exists()]
        rivals = (each for each in beside if not each.name.startswith(lasts))
        return path in beside and (
            path.name.startswith(lasts) or path == max(rivals, key=os.path.getmtime)
        )

    def _let_the_cli_save_again(self) -> None:
        """The job goes on in one folder, so a configuration that it has saved there is its own."""
        for each in self._trainer.callbacks:
            if isinstance(each, SaveConfigCallback) and each.save_to_log_dir:
                path = Path(self._trainer.log_dir, each.config_filename).absolute()
                is_anothers = path.exists() and not self._together.has_begun
                each.overwrite |= not self._together.settle(f"config-{_named(path)}", is_anothers)

    def _watch_openings(self) -> Openings:
        """The module is watched from outside, since a callback may copy it meanwhile."""
        module, plain = self._trainer.lightning_module, call._call_lightning_module_hook
        openings = Openings(self._together, module, self._updaters)
        for each in self._trainer.callbacks:
            is_for_one_start = isinstance(each, SaveConfigCallback | ModelCheckpoint)
            openings.watch(each, [] if is_for_one_start else ["setup", *_OPENINGS])

        def watched(trainer: Any, hook_name: str, *arguments: Any, **options: Any) -> Any:
            run = partial(plain, trainer, hook_name, *arguments, **options)
            return openings.run(module, run) if hook_name in _OPENINGS else run()

        call._call_lightning_module_hook = watched
        self._watching.callback(setattr, call, "_call_lightning_module_hook", plain)
        return openings

    def _updaters(self) -> list[Any]:
        trainer = self._trainer
        return [*trainer.optimizers, *(each.scheduler for each in trainer.lr_scheduler_configs)]

    @contextmanager
    def _keeping(self, owner: Any) -> Iterator[None]:
        module = self._trainer.lightning_module
        state = {} if owner is module else copy.deepcopy(owner.state_dict())
        hooked = copy.deepcopy(checkpoint_hooks.save(self._trainer))
        outer, module._current_fx_name = module._current_fx_name, "on_train_start"
        with ExitStack() as undo:
            for each in (each for each in module.modules() if isinstance(each, Metric)):
                vars(each)["reset"] = lambda: None  # its twins' are not reset now
                undo.callback(vars(each).pop, "reset")
            yield
        module._current_fx_name = outer
        checkpoint_hooks.load(self._trainer, hooked, {})
        if state:
            owner.load_state_dict(state)


def _named(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(os.fsencode(repr(value)))
