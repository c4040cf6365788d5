"""Turns what the ledger adds up to into bytes and back, whatever fields it has come to have.

These bytes are only ever a cache, read by the same code that wrote them. They may come from another
coordinator, so they can name nothing but containers and this package's plain data.
"""

import io
import pickle
import sys
from collections import Counter, deque
from functools import cache
from typing import Any

from msgspec import Struct, structs

from firstfault.job.view import View

_BY_KEYWORD = View().__reduce__()[0]  # what msgspec makes a Struct from its fields with
_MAKERS = (Counter, deque, _BY_KEYWORD)
_FOLDS = ("firstfault.recovery.", "firstfault.pool.", "firstfault.job.", "firstfault.report.")


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        found = getattr(sys.modules.get(module), name, None)
        home = found.__module__ if isinstance(found, type) else ""
        is_record = home.startswith("firstfault.") and issubclass(found, Struct | tuple)  # type: ignore[arg-type]
        if is_record or (home.startswith(_FOLDS) and home != __name__) or found in _MAKERS:
            return found
        raise pickle.UnpicklingError(f"{module}.{name} is not plain data")


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        """msgspec omits a field only if it holds the very object that is its default.

        A copy of 0.0 would be written out, and a verdict would no longer match its replay.
        """
        if not (isinstance(value, Struct) and value.__struct_config__.omit_defaults):
            return NotImplemented
        defaults, fields = _defaults(type(value)), structs.asdict(value).items()
        return _BY_KEYWORD, (type(value), {k: v for k, v in fields if v is not defaults[k]})


@cache
def _defaults(kind: type[Struct]) -> dict[str, object]:
    return {field.name: field.default for field in structs.fields(kind)}


def dump(value: object) -> bytes:
    _Pickler(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
    return file.getvalue()


def load(data: bytes) -> Any:
    """Raises pickle.UnpicklingError."""
    return _Unpickler(io.BytesIO(data)).load()
