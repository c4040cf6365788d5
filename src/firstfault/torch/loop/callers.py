"""What the script's code says of a call that it has made."""

import dis
import inspect
import sys
import traceback
from functools import lru_cache
from types import CodeType, FrameType

import xxhash

from firstfault.torch.state import readers

_LOADS, _STORES = ("LOAD_FAST", "LOAD_NAME"), ("STORE_FAST", "STORE_NAME")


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


def running_total(frame: FrameType) -> object:
    """The variable that it gives as each total, if that is set once and is then only added to."""
    name = _name_of_the_sum(frame.f_code)
    return frame.f_locals.get(name) if name else None


@lru_cache
def _name_of_the_sum(code: CodeType) -> str:
    """It may be printed too. Any other use might decide what is added, as in `70 - total`."""
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    threes = list(zip(steps, steps[1:], steps[2:], strict=False))
    given = [each for before, each, _ in threes if _begins_a_loop(before)]
    name = given[0].argval if given else ""
    if any(each.argval != name or not each.opname.startswith(_LOADS) for each in given):
        return ""
    inner = (each for each in code.co_consts if type(each) is CodeType)
    if name in code.co_cellvars or any(name in each.co_names for each in inner):
        return ""
    loops = [range(each.argval, each.offset) for each in steps if "BACKWARD" in each.opname]
    sums = settings = others = 0
    for before, each, after in threes:
        if each.argval == name and each.opname in _STORES:
            is_a_sum = before.argrepr == "+="
            if is_a_sum != any(each.offset in loop for loop in loops):
                return ""
            sums, settings = sums + is_a_sum, settings + (not is_a_sum)
        elif each.opname.startswith(_LOADS + _STORES) and name in each.argrepr.split(", "):
            others += not after.opname.startswith("FORMAT_")
    return str(name) if sums and settings == 1 and others == sums + len(given) else ""


def _begins_a_loop(step: dis.Instruction) -> bool:
    """From Python 3.12 on, a method is loaded as an attribute, with this note."""
    is_a_method = step.opname == "LOAD_METHOD" or "NULL|self" in step.argrepr
    return is_a_method and step.argval in ("steps", "begin")
