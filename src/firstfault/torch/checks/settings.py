"""The branches that a script's settings rule out for the whole run, as `if args.patience:` may."""

import argparse
import ast
import os
import sys
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import is_dataclass
from typing import Any

_PLAIN = bool, int, float, str, type(None)
_HAS_NO_EFFECT = (
    *(ast.Name, ast.Attribute, ast.Constant, ast.Tuple, ast.Compare, ast.BoolOp, ast.UnaryOp),
    *(ast.expr_context, ast.cmpop, ast.boolop, ast.unaryop),
)


def drop_dead_branches(tree: ast.AST, values: Mapping[str, Any]) -> None:
    """`values` are the script's variables as they are now."""
    repeats = (each for each in ast.walk(tree) if isinstance(each, ast.For | ast.While))
    functions = (each for each in ast.walk(tree) if isinstance(each, ast.FunctionDef))
    changing = {name for each in repeats for name in _bound_in(each)}
    for function in functions:  # a loop may call it, and it may change what it did not make
        nodes = [*ast.walk(function)]
        changing.update(
            n for e in nodes if isinstance(e, ast.Global | ast.Nonlocal) for n in e.names
        )
        changing.update(name for name in _bound_in(function) if "." in name)
    for node in ast.walk(tree):
        with suppress(Exception):  # the script's own objects may raise anything: both branches stay
            if isinstance(node, ast.If) and _is_settled(node.test, changing, values):
                test = compile(ast.Expression(node.test), "<a setting>", "eval")
                (node.orelse if eval(test, dict(values)) else node.body).clear()


def _bound_in(node: ast.AST) -> set[str]:
    stores = (each for each in ast.walk(node) if isinstance(getattr(each, "ctx", None), ast.Store))
    given = (each.arg for each in ast.walk(node) if isinstance(each, ast.arg))
    return {*map(ast.unparse, stores), *given}


def _is_settled(test: ast.expr, changing: set[str], values: Mapping[str, Any]) -> bool:
    nodes = [*ast.walk(test)]
    return (
        all(isinstance(each, _HAS_NO_EFFECT) for each in nodes)
        and changing.isdisjoint(ast.unparse(each) for each in nodes if isinstance(each, ast.expr))
        and all(
            each.id in values and _is_a_setting(values[each.id])
            for each in nodes
            if isinstance(each, ast.Name)
        )
    )


def _is_a_setting(value: Any) -> bool:
    is_state = hasattr(value, "state_dict")
    is_given = isinstance(value, argparse.Namespace) or (is_dataclass(value) and not is_state)
    return is_given or type(value) in _PLAIN or value is sys or value is os
