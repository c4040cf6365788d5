"""Runs as Python starts, in every process of a watched rank. See firstfault.rank.watch.

It imports nothing heavy and not torch, so a script can still set variables before it does.
"""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import find_spec, module_from_spec
from types import ModuleType


class _AfterTorch:
    """Finds torch as usual, and makes its import end by installing the watch."""

    _finding = False

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name != "torch" or self._finding:
            return None
        self._finding = True
        try:
            spec = find_spec(name)
        finally:
            self._finding = False
        if spec and spec.loader:
            load = spec.loader.exec_module

            def load_and_watch(module: ModuleType) -> None:
                load(module)
                _watch()

            spec.loader.exec_module = load_and_watch  # type: ignore[method-assign]
        return spec


def _watch() -> None:
    try:
        from firstfault.rank.watch.intercept import install
    except (ImportError, AttributeError) as error:  # no firstfault here, or no torch.distributed
        print(f"firstfault cannot watch this Python ({error})", file=sys.stderr)
    else:
        install()


def _run_the_sites_own() -> None:
    """This file hides any other of its name."""
    here = os.path.dirname(__file__)
    spec = PathFinder.find_spec("sitecustomize", [path for path in sys.path if path != here])
    if spec and spec.loader:
        spec.loader.exec_module(module_from_spec(spec))


sys.meta_path.insert(0, _AfterTorch())
_run_the_sites_own()
