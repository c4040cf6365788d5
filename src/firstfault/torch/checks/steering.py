"""Which of a script's names can steer its training, as a patience count or a clipping limit does.

A best score that is only printed holds the same numbers as one that stops the job. So this reads
the script's source, for all that leads to a gradient, an update, a rate or the loop's end, through
assignments, calls and the conditions around them. A line that reads what the same step is sure to
have set does not count. Otherwise it ignores the lines' order, so a name that it finds may be
harmless, and is only something to compare.
"""

import ast
import linecache
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from firstfault.torch.checks.settings import drop_dead_branches
from firstfault.torch.state import parts

_ACTS = "stop", "backward", "step", "clip_grad_norm_", "clip_grad_value_"
_LOOPS = "steps", "phases", "begin"
_CLOCKS = {"time", "monotonic", "perf_counter", "process_time", "now"}
_TRAINING, _CLOCK = "<training>", "<clock>"
_JUST_SET = "="  # after a name, where only that name's sources matter

_found: dict[tuple[str, frozenset[str]], set[str]] = {}  # by file, and its running functions


def names() -> set[str]:
    """Variables of the frames that lead here, and their attributes, as the seal names them."""
    running, values = defaultdict[str, set[str]](set), defaultdict[str, dict[str, Any]](dict)
    for frame in parts.frames():
        running[file := frame.f_code.co_filename].add(frame.f_code.co_name)
        values[file] = {**frame.f_globals, **frame.f_locals, **values[file]}
    for file, of in running.items():
        if (key := (file, frozenset(of))) not in _found:
            _found[key] = names_in("".join(linecache.getlines(file)), key[1], values[file])
    return set().union(*(_found[file, frozenset(of)] for file, of in running.items()))


def names_in(
    source: str, running: frozenset[str] = frozenset(), values: Mapping[str, Any] | None = None
) -> set[str]:
    """Less those that come from a clock, which no other process could repeat."""
    flow = _Flow(running)
    try:
        tree = ast.parse(source)
    except SyntaxError:  # the file has been edited since it was run
        return set()
    drop_dead_branches(tree, values or {})
    flow.read(tree, set())
    found = _upstream(_TRAINING, flow.sources)
    return {name for name in found if _CLOCK not in _upstream(name, flow.sources)}


def _upstream(name: str, sources: Mapping[str, set[str]]) -> set[str]:
    found, todo = set[str](), [name]
    while todo:
        new = sources.get(todo.pop().removesuffix(_JUST_SET), set()) - found
        found |= new
        todo += new
    return found


class _Flow:
    def __init__(self, running: frozenset[str]) -> None:
        self.sources = defaultdict[str, set[str]](set)  # that each name is worked out from
        self._running = running
        self._function = ""
        self._locals: set[str] = set()  # of that one, unless it is running
        self._is_in_the_loop = False  # and in no inner one
        self._is_repeated = False  # in a loop, or in a function that one may call
        self._just_set: set[str] = set()  # on each way to this line, within one step

    def read(self, node: ast.AST, conditions: set[str]) -> None:
        before = self._function, self._locals, self._is_in_the_loop, self._is_repeated
        just_set = self._just_set
        match node:
            case ast.FunctionDef():
                self._function, conditions = node.name, {f"{node.name}()"}
                self._locals = set() if node.name in self._running else _locals_of(node)
                self._is_repeated, self._just_set = node.name not in self._running, set()
                given = (each.arg for each in node.args.args if each.arg != "self")
                for place, name in enumerate(given):
                    self.sources[f"{node.name}/{name}"].add(f"{node.name}/{place}")
            case ast.If() | ast.IfExp():
                conditions = conditions | self._names(node.test)
            case ast.For() | ast.While():
                head = node.iter if isinstance(node, ast.For) else node.test
                self._is_in_the_loop = any(_called(each) in _LOOPS for each in ast.walk(head))
                self._is_repeated = True
                if any(_called(each) in _LOOPS for each in ast.walk(node)):
                    self._just_set = just_set = set()
            case ast.Assign():
                self._assign(node.targets, node.value, conditions)
            case ast.AugAssign() | ast.AnnAssign() | ast.NamedExpr() if node.value:
                self._assign([node.target], node.value, conditions)
            case ast.Return() if node.value:
                self.sources[self._function] |= self._names(node.value) | conditions
            case ast.Break() if self._is_in_the_loop:
                self.sources[_TRAINING] |= conditions
            case ast.Call() if _called(node) in _ACTS:
                self.sources[_TRAINING] |= self._names(node) | conditions
            case ast.Call():
                self.sources[f"{_called(node)}()"] |= conditions
                for at, value in (
                    *enumerate(node.args),
                    *((k.arg, k.value) for k in node.keywords),
                ):
                    self.sources[f"{_called(node)}/{at}"] |= self._names(value)
        self._read_parts(node, conditions)
        self._function, self._locals, self._is_in_the_loop, self._is_repeated = before
        if isinstance(node, ast.Assign) and self._is_repeated:
            bound = (each for target in node.targets for each in getattr(target, "elts", [target]))
            self._just_set = just_set | set(map(self._name, bound))
        elif not isinstance(node, ast.With):
            self._just_set = just_set

    def _read_parts(self, node: ast.AST, conditions: set[str]) -> None:
        """What one branch sets, the next cannot count on."""
        just_set = self._just_set
        for _, field in ast.iter_fields(node):
            if found := [
                each
                for each in (field if isinstance(field, list) else [field])
                if isinstance(each, ast.AST)
            ]:
                self._just_set = just_set
            for each in found:
                self.read(each, conditions)

    def _assign(self, targets: Iterable[ast.expr], value: ast.expr, conditions: set[str]) -> None:
        for target in targets:
            is_a_rate = isinstance(target, ast.Subscript) and (
                ast.unparse(target.slice) == "'lr'" or "param_groups" in ast.unparse(target)
            )
            for name in [_TRAINING] if is_a_rate else self._set_by(target):
                self.sources[name] |= self._names(value) | conditions

    def _set_by(self, target: ast.expr) -> Iterator[str]:
        match target:
            case ast.Tuple() | ast.List():
                yield from (name for each in target.elts for name in self._set_by(each))
            case ast.Subscript() | ast.Starred():
                yield from self._set_by(target.value)
            case _ if name := self._name(target):
                yield name

    def _names(self, node: ast.AST) -> set[str]:
        found = (_CLOCK if _called(n) in _CLOCKS else self._name(n) for n in ast.walk(node))
        return {name + _JUST_SET * (name in self._just_set) for name in found if name}

    def _name(self, node: ast.AST) -> str:
        if isinstance(node, ast.Attribute):
            return (holder := self._name(node.value)) and f"{holder}.{node.attr}"
        if isinstance(node, ast.Name):
            return f"{self._function}/{node.id}" if node.id in self._locals else node.id
        return ""


def _called(node: ast.AST) -> str:
    function = node.func if isinstance(node, ast.Call) else None
    return getattr(function, "attr", getattr(function, "id", ""))


def _locals_of(function: ast.FunctionDef) -> set[str]:
    nodes = [*ast.walk(function)]
    bound = {n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)}
    outer = {name for n in nodes if isinstance(n, ast.Global | ast.Nonlocal) for name in n.names}
    return (bound | {n.arg for n in nodes if isinstance(n, ast.arg)}) - outer - {"self"}
