"""The script's variables whose present values no line can read, as an evaluation's old output.

It follows every jump and handler from where each frame stands. Any doubt makes a variable live.
"""

import dis
import inspect
from collections.abc import Iterator
from functools import cache
from types import CodeType

from firstfault.torch.state import parts

_BY_NAME = {"globals", "locals", "vars", "eval", "exec", "f_locals", "f_globals", "__main__"}
_NEVER_ON = "RETURN_VALUE", "RETURN_CONST", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD"


def overwritten() -> set[str]:
    """Those that some line sets again, and that none reads before, by the seal's names."""
    found, seen = set[str](), set[str]()
    for frame in parts.frames():
        code, names = frame.f_code, parts.locals_of(frame).keys()
        if code.co_flags & inspect.CO_OPTIMIZED or frame.f_globals.get("__name__") == "__main__":
            dead = names & _overwritten_after(code, frame.f_lasti)
            found |= {f"{code.co_name}:{name}" if name in seen else name for name in dead}
        seen |= names
    return found


def uses_of(step: dis.Instruction) -> Iterator[tuple[str, bool]]:
    """Each variable that it names, with whether it only sets that."""
    if step.opcode in (*dis.hasname, *dis.haslocal) and "ATTR" not in step.opname:
        kinds = (word for word in step.opname.split("_") if word in ("LOAD", "STORE"))
        names = step.argval if type(step.argval) is tuple else [step.argval]
        yield from ((name, kind == "STORE") for name, kind in zip(names, kinds, strict=False))


def read_within(code: CodeType) -> set[str]:
    """The variables that a function or a class of this code may read, at any time."""
    inner = (step for each in _within(code) for step in dis.get_instructions(each))
    outer = (step.argval for step in inner if step.opname in ("LOAD_GLOBAL", "LOAD_NAME"))
    return {*code.co_cellvars, *code.co_freevars, *outer}


def _within(code: CodeType) -> Iterator[CodeType]:
    for each in code.co_consts:
        if type(each) is CodeType:
            yield each
            yield from _within(each)


@cache
def _overwritten_after(code: CodeType, at: int) -> set[str]:
    if any(_BY_NAME.intersection(each.co_names) for each in (code, *_within(code))):
        return set()
    listing = dis.Bytecode(code)
    steps = list(listing)
    places = {step.offset: place for place, step in enumerate(steps)}
    handlers = listing.exception_entries  # type: ignore[attr-defined]
    caught = [[places[h.target] for h in handlers if h.start <= s.offset < h.end] for s in steps]
    # At each instruction, the variables that may still hold their present values.
    names = {name for step in steps for name, sets in uses_of(step) if sets} - read_within(code)
    start = max(place for offset, place in places.items() if offset <= at)
    held, todo, read, written = {start: names}, [start], set[str](), set[str]()
    while todo:
        place = todo.pop()
        step, before = steps[place], held[place]
        uses = list(uses_of(step))
        read |= before.intersection(name for name, sets in uses if not sets)
        written |= (stored := {name for name, sets in uses if sets})
        onward = [] if step.opname.startswith(_NEVER_ON) else [place + 1]
        onward += [places[step.argval]] if step.opcode in dis.hasjrel else []
        ways = [(to, before - stored) for to in onward] + [(to, before) for to in caught[place]]
        for to, after in ways:
            if to < len(steps) and not (to in held and after <= held[to]):
                held[to] = held.get(to, set()) | after
                todo.append(to)
    return (names & written) - read
