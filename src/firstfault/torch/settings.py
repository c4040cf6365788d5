"""Plain variables that a loop sets at one step, as in `if step.number == 100: weight = 0.5`.

A process that has missed that step would train on with the old value. Nothing in a value tells such
a setting from a replica's own loss or clock, but the loop's source does: the condition reads only
the step, its body only assigns, and nothing else in the loop assigns that variable. Those variables
are kept in the course.
"""

import ast
from collections.abc import Iterator, Sequence
from types import FrameType
from typing import Any

import torch

from firstfault.torch import snapshot
from firstfault.torch.course import Course
from firstfault.torch.refusal import RefusalError
from firstfault.torch.rounds import MISSING, look_up, path_of, statements_around, variables_of
from firstfault.torch.tallies import is_small

_OF_ONE_PROCESS = {"replica", "rank", "leads", "generation", "batch"}


class Settings:
    """Of the `for` in `frame`, and of earlier loops."""

    def __init__(
        self, frame: FrameType, tracked: Sequence[object], in_step_with: Course | None
    ) -> None:
        loops = [each for each in statements_around(frame) if isinstance(each, ast.For | ast.While)]
        self._frame, self._course = frame, in_step_with
        found = _settings_in(loops[-1]) if loops else {}
        holders = self._values([path.rpartition(".")[0] for path in found])
        saved = {id(each) for each in tracked if not isinstance(each, torch.nn.Module)}
        self._sources = {
            path: [name for name in names if name not in found]
            for path, names in found.items()
            if id(holders[path.rpartition(".")[0]]) not in saved
        }
        self._seen = self._values(list(self._sources))

    def note(self, course: Course) -> None:
        """Between steps, in a process that holds the state."""
        for path, value in self._values([*self._sources, *self._paths_in(course)]).items():
            if value is not self._seen.get(path, MISSING) and value is not MISSING:
                names = self._values(self._sources.get(path, []))
                name = next((name for name, each in names.items() if each is value), None)
                kept = name or ([value] if is_small(value) else None)
                course.settings = course.settings | {self._key(path): snapshot.pack(kept)}
                self._seen[path] = value

    def take(self, course: Course) -> None:
        """If that course has come from a checkpoint or a twin since the last call."""
        if course is self._course:
            return
        self._course = course
        for path, held in self._values(self._paths_in(course)).items():
            kept = snapshot.unpack(course.settings[self._key(path)])
            if kept is None and held is not MISSING:
                raise RefusalError(
                    f"the loop sets {path} at a step that this process has missed; write a "
                    "condition that later steps also meet, such as step.number >= 100"
                )
            value = self._values([kept])[kept] if isinstance(kept, str) else kept and kept[0]
            if held is not MISSING and value is not MISSING:
                self._set(path, value)
                self._seen[path] = value

    def _key(self, path: str) -> str:
        """A function's variables are its own."""
        code = self._frame.f_code
        is_local = path.partition(".")[0] in (
            *code.co_varnames,
            *code.co_cellvars,
            *code.co_freevars,
        )
        return f"{code.co_qualname}:{path}" if is_local else path

    def _paths_in(self, course: Course) -> list[str]:
        paths = (key.rpartition(":")[2] for key in course.settings)
        return [path for path in paths if self._key(path) in course.settings]

    def _values(self, paths: list[str]) -> dict[str, Any]:
        if not paths:
            return {}
        with variables_of(self._frame) as variables:
            values = {path: look_up(path, variables, self._frame.f_globals) for path in paths}
            del variables
        return values

    def _set(self, path: str, value: object) -> None:
        holder, _, name = path.rpartition(".")
        if holder:
            vars(self._values([holder])[holder])[name] = value
        elif self._key(path) == path:
            self._frame.f_globals[name] = value
        else:
            with variables_of(self._frame) as variables:
                variables[name] = value
                del variables


def _settings_in(loop: ast.stmt) -> dict[str, list[str]]:
    """Each with the variables that it is set from."""
    assignments = list(_assigned_at_a_step(loop))
    ours = {id(part) for each in assignments for part in ast.walk(each)}
    stored = (n for n in ast.walk(loop) if isinstance(getattr(n, "ctx", None), ast.Store))
    varying = {path_of(node) for node in stored if id(node) not in ours}
    found: dict[str, list[str]] = {}
    for each in assignments:
        reads = list(filter(None, map(path_of, ast.walk(each.value))))
        targets = each.targets if isinstance(each, ast.Assign) else [each.target]
        if isinstance(each.value, ast.List | ast.Dict | ast.Set):  # for the loop to fill
            continue
        for target in (part for node in targets for part in getattr(node, "elts", [node])):
            if (path := path_of(target)) and varying.isdisjoint([path, *reads]):
                found[path] = found.get(path, []) + reads
    return found


def _assigned_at_a_step(node: ast.AST) -> Iterator[ast.Assign | ast.AugAssign]:
    if isinstance(node, ast.If):
        if _is_of_one_process(node.test):
            return
        assignments = [each for each in node.body if isinstance(each, ast.Assign | ast.AugAssign)]
        is_plain = all(each in assignments or _prints(each) for each in node.body)
        parts = [part for each in (node.test, *assignments) for part in ast.walk(each)]
        is_fixed = not any(isinstance(each, ast.Call) or _is_of_one_process(each) for each in parts)
        if is_plain and is_fixed and any(map(_picks_a_step, ast.walk(node.test))):
            yield from assignments
    for part in ast.iter_child_nodes(node):
        yield from _assigned_at_a_step(part)


def _picks_a_step(node: ast.AST) -> bool:
    is_equality = isinstance(node, ast.Compare) and isinstance(node.ops[0], ast.Eq | ast.In)
    return is_equality and any(getattr(n, "attr", "") in ("number", "step") for n in ast.walk(node))


def _is_of_one_process(node: ast.AST) -> bool:
    names = (getattr(each, "attr", getattr(each, "id", "")) for each in ast.walk(node))
    return not _OF_ONE_PROCESS.isdisjoint(names)


def _prints(node: ast.stmt) -> bool:
    call = node.value if isinstance(node, ast.Expr) else None
    return isinstance(call, ast.Call) and path_of(call.func) == "print"
