"""How the job left a loop, and how a process that did not come to that line leaves it the same way.

Such a process has sat out the last step, or has begun since. Its iterator can only end, which is
not what `return` does, or a `break` that skips an `else` or follows `done = True`. So it is given
one more attempt, and as the loop's body begins, its frame is moved to those lines.
"""

import ast
import dis
import inspect
import linecache
import sys
from collections.abc import Iterator
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any

import torch
from msgspec import Struct

from firstfault.torch import snapshot
from firstfault.torch.refusal import RefusalError
from firstfault.torch.rounds import (
    MISSING,
    hash_of,
    look_up,
    statements_around,
    statements_at,
    stored_in,
    variables_of,
)
from firstfault.torch.tallies import is_small

_MODES = "long_section", "autocast"


class Departure(Struct, frozen=True, array_like=True):
    loop: int  # a hash of the `for` statement's text
    lines: tuple[int, ...]  # to run, counted from that statement. The last is the one that leaves
    blocks: tuple[int, ...]  # those of the `with step:` around them, if there is one
    reads: tuple[str, ...]  # the other variables in what it returns
    is_nested: bool  # it may end another loop too
    values: bytes = b""  # of the small ones that only the loop sets
    step: int = 0  # the number and the metrics of its last attempt
    shared: dict[str, float] = {}


def departure(frame: FrameType, start: int, offset: int) -> Departure | None:
    """From the `for` at `start`, by the way that led to `offset`. None if its end would do."""
    path, code = frame.f_code.co_filename, list(dis.get_instructions(frame.f_code))
    around = statements_at(path, _line_at(frame, start))
    if not around or not isinstance(loop := around[-1], ast.For):
        return None
    ways = {
        line: (way, suite)
        for way, suite in _ways_out(loop.body, may_break=True)
        for line in range(way.lineno, (way.end_lineno or 0) + 1)
    }
    lines = [(each.offset, each.positions.lineno) for each in code if each.positions]
    last = next(
        (line for at, line in reversed(lines) if start < at <= offset and line in ways), None
    )
    if last is None:
        return None
    way, suite = ways[last]
    line = next(line for _, line in lines if line and line in ways and ways[line][0] is way)
    flags = [each.lineno for each in suite[: suite.index(way)] if _sets_a_flag(each)]
    flags = flags if suite is not loop.body else []
    if isinstance(way, ast.Break) and not (loop.orelse or flags):
        return None
    within = [each for each in statements_at(path, way.lineno) if each is not way][len(around) :]
    blocks = [each for each in within if isinstance(each, ast.With)]
    # A `with` may do more than mark a step or a mode.
    is_apart = any(each.lineno == way.lineno or not _can_enter(each, way) for each in within)
    calls = (node for each in blocks for item in each.items for node in ast.walk(item))
    is_apart |= any(map(_may_act, calls))
    reads = {each.id for each in ast.walk(way) if isinstance(each, ast.Name)} - stored_in(
        loop.target
    )
    own = reads & _set_only_in(loop, frame.f_code)
    with variables_of(frame) as variables:
        found = {name: _detached(variables.get(name, MISSING)) for name in own}
        del variables
    values = {name: value for name, value in found.items() if is_small(value)}
    if isinstance(way, ast.Break) and not (loop.orelse or _sets_a_name(suite, flags)):
        around = ()  # its flags are attributes, which a script tracks
    asked = statements_around(frame.f_back)[-1:] if frame.f_back else ()
    is_ignored = any(isinstance(each, ast.Expr) for each in asked)
    if (
        isinstance(way, ast.Return) and way.value and not is_ignored
    ):  # which may end a caller's loop
        callers = (each for each, _ in walk_stack(frame) if each is not frame)
        around = (*(each for caller in callers for each in statements_around(caller)), *around)
    return Departure(
        loop=_text_of(path, loop),
        lines=() if is_apart else tuple(each - loop.lineno for each in (*flags, line)),
        blocks=tuple(each.lineno - loop.lineno for each in blocks),
        reads=tuple(sorted(reads - values.keys())),
        values=snapshot.pack(values) if values else b"",
        is_nested=any(isinstance(each, ast.For | ast.While) for each in around[:-1]),
    )


class Retrace:
    """For a generator that is about to yield to the `for` in `frame`."""

    def __init__(self, frame: FrameType, way: Departure) -> None:
        self._frame, self._way, self._first = frame, way, frame.f_lineno
        self._todo = [self._first + each for each in way.lines]
        self._blocks = [self._first + each for each in way.blocks]
        self._sent_to = 0

    def is_for_this_loop(self) -> bool:
        path = self._frame.f_code.co_filename
        return any(_text_of(path, at) == self._way.loop for at in statements_at(path, self._first))

    def begin(self) -> bool:
        """Returns whether the frame can be taken there."""
        frame = self._frame
        with variables_of(frame) as variables:
            outer = frame.f_builtins | frame.f_globals
            local = {*frame.f_code.co_varnames, *frame.f_code.co_cellvars}
            values = [look_up(n, variables, {} if n in local else outer) for n in self._way.reads]
            del variables
        if not self._todo or any(each is MISSING for each in values) or sys.gettrace():
            return False
        with variables_of(frame) as variables:
            variables.update(snapshot.unpack(self._way.values) if self._way.values else {})
            del variables
        frame.f_trace = self._trace
        sys.settrace(getattr)  # as in `Exits`
        return True

    def end(self) -> None:
        if self._frame.f_trace == self._trace:
            self._frame.f_trace = None
            sys.settrace(None)

    def _trace(self, frame: FrameType, event: str, _: Any) -> None:
        sent_to, self._sent_to = self._sent_to, 0
        if event != "line" or frame.f_lineno == self._first or frame.f_lineno == sent_to:
            return
        # Nothing can jump into a `with`, so that is entered first.
        line = (self._blocks or self._todo).pop(0)
        if line != frame.f_lineno:
            try:
                frame.f_lineno = self._sent_to = line  # type: ignore[misc]
            except ValueError as error:
                self.end()
                raise RefusalError(f"cannot leave this loop as the job did: {error}") from None
        if not self._todo:
            self.end()


def _line_at(frame: FrameType, offset: int) -> int:
    return next(line or 0 for start, end, line in frame.f_code.co_lines() if start <= offset < end)


def _text_of(path: str, statement: ast.stmt) -> int:
    return hash_of(linecache.getlines(path)[statement.lineno - 1 : statement.end_lineno])


def _ways_out(suite: list[ast.stmt], may_break: bool) -> Iterator[tuple[ast.stmt, list[ast.stmt]]]:
    for statement in suite:
        if isinstance(statement, ast.Return) or (may_break and isinstance(statement, ast.Break)):
            yield statement, suite
        elif not isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            is_a_loop = isinstance(statement, ast.For | ast.While)
            parts = *getattr(statement, "handlers", ()), *getattr(statement, "cases", ())
            for part in statement, *parts:
                for name in ("body", "orelse", "finalbody"):
                    inner = may_break and not (is_a_loop and name == "body")
                    yield from _ways_out(getattr(part, name, []), inner)


def _set_only_in(loop: ast.For, code: CodeType) -> set[str]:
    """Any other variable has a value in every process, and that may be the process's own."""
    starred = (code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)).bit_count()
    names = set(code.co_varnames[code.co_argcount + code.co_kwonlyargcount + starred :])
    for each in dis.get_instructions(code):
        line = each.positions.lineno if each.positions else None
        if "STORE_FAST" in each.opname and (line or 0) < loop.lineno:
            names -= {each.argval} if isinstance(each.argval, str) else set(each.argval)
    return names


def _sets_a_name(suite: list[ast.stmt], lines: list[int]) -> bool:
    return any(
        "." not in (name or "")
        for each in suite
        if each.lineno in lines
        for name in stored_in(each)
    )


def _detached(value: Any) -> object:
    """Such as a loss."""
    return value.detach().cpu() if type(value) is torch.Tensor and value.numel() == 1 else value


def _may_act(node: ast.AST) -> bool:
    is_a_call = isinstance(node, ast.Call) and bool(node.args)
    return is_a_call and getattr(getattr(node, "func", None), "attr", "") not in _MODES


def _can_enter(statement: ast.stmt, way: ast.stmt) -> bool:
    """By a jump, or by its own first line. A `for` or an `except` has a value on the stack."""
    if isinstance(statement, ast.Try):
        return way.lineno <= (statement.body[-1].end_lineno or 0)
    return isinstance(statement, ast.If | ast.With | ast.While)


def _sets_a_flag(statement: ast.stmt) -> bool:
    return isinstance(statement, ast.Assign) and isinstance(statement.value, ast.Constant)
