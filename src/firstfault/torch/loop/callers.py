"""What the script's code says of a call that it has made."""

import dis
import inspect
import sys
import traceback
from types import CodeType, FrameType

import xxhash

from firstfault.torch.state import readers


def call_site() -> int:
    """A hash of all the lines that this call has come through."""
    lines = [(frame.f_code.co_name, line) for frame, line in traceback.walk_stack(sys._getframe(1))]
    return xxhash.xxh3_64_intdigest(ascii(lines).encode())


def wrappers_of(inner: object, frame: FrameType) -> list[object]:
    """The generators that were given it and yield its very items, as a progress bar's does."""
    caller = frame.f_back
    if caller and caller.f_code.co_flags & inspect.CO_GENERATOR:
        names = {name for name, each in caller.f_locals.items() if each is inner}
        if names & _passed_on(caller.f_code) and (found := readers.generators_of([caller])):
            return found + wrappers_of(found[0], caller)
    return []


def _passed_on(code: CodeType) -> set[str]:
    """The variables whose items it yields as they come."""
    steps = [s for s in dis.get_instructions(code) if s.opname not in ("EXTENDED_ARG", "GET_ITER")]
    threes = zip(steps, steps[1:], steps[2:], strict=False)
    loads = [three for three in threes if three[0].opname.startswith("LOAD_FAST")]
    yielded = {each.argval for each, then, _ in loads if then.opname == "YIELD_VALUE"}
    return {
        each.argval
        for each, then, target in loads
        if then.opname == "GET_YIELD_FROM_ITER"
        or (then.opname == "FOR_ITER" and target.argval in yielded)
    }
