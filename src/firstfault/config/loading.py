"""Reads a TOML file into tables, and lists every error with its key.

Nothing is coerced ("8" is not a number) and an unknown key is an error. A table's cross-checks
run whenever its own values are sound, whatever is wrong in other tables.
"""

import tomllib
from collections.abc import Iterable, Mapping
from difflib import get_close_matches
from itertools import islice
from pathlib import Path
from typing import Annotated, Any, Self, TypeVar, get_args, get_origin

from pydantic import (
    BaseModel,
    BeforeValidator,
    ConfigDict,
    ModelWrapValidatorHandler,
    ValidationError,
    ValidationInfo,
    model_validator,
)
from pydantic_core import ErrorDetails, InitErrorDetails, PydanticCustomError

from firstfault.config.endpoints import MAX_FILE_BYTES
from firstfault.job import hostlist
from firstfault.job.spec import MAX_RANKS

MAX_PROBLEMS = 100  # more would be slow to find, and of no help
MAX_PROBLEM_LENGTH = 1000
MAX_TITLE_CHARS = 255

# pydantic speaks of Python's types. The reader wrote TOML.
_IN_TOML_TERMS = {
    "missing": "is required",
    "tuple_type": "should be an array",
    "list_type": "should be an array",
    "dict_type": "should be a table",
    "model_type": "should be a table",
    "model_attributes_type": "should be a table",
    "int_type": "should be a whole number",
    "float_type": "should be a number",
    "bool_type": "should be true or false",
    "string_type": "should be a string",
}


class ConfigError(ValueError):
    def __init__(self, source: str, problems: list[str]) -> None:
        self.source, self.problems = source, problems
        noun = "error" if len(problems) == 1 else "errors"
        count = f"at least {MAX_PROBLEMS}" if len(problems) >= MAX_PROBLEMS else len(problems)
        heading = f"{source or 'the configuration'} has {count} {noun}:"
        listed = (problem[:MAX_PROBLEM_LENGTH] for problem in problems[:MAX_PROBLEMS])
        super().__init__("\n  ".join([heading, *listed]))


class Table(BaseModel):
    model_config = ConfigDict(
        strict=True, frozen=True, extra="forbid", allow_inf_nan=False, defer_build=True
    )

    def problems(self) -> Iterable[tuple[str, str]]:
        """Cross-checks, as (key within this table, what is wrong with it)."""
        return ()

    @model_validator(mode="wrap")
    @classmethod
    def _check(cls, data: Any, handler: ModelWrapValidatorHandler[Self]) -> Self:
        if not isinstance(data, dict):
            return handler(data)
        fields = {field.alias or name: field for name, field in cls.model_fields.items()}
        strangers = islice((key for key in data if key not in fields), MAX_PROBLEMS)
        found = [((key,), _unknown(key[:MAX_PROBLEM_LENGTH], fields)) for key in strangers]
        known = {
            key: _as_tuples(value) if _wants_tuple(fields[key].annotation) else value
            for key, value in data.items()
            if key in fields
        }
        errors: list[tuple[tuple[int | str, ...], str]] = [*found]
        try:
            table = handler(known)
            errors += [((key,), message) for key, message in islice(table.problems(), MAX_PROBLEMS)]
        except ValidationError as invalid:
            errors += [(error["loc"], _message(error)) for error in _telling(invalid.errors())]
        if errors:
            raise ValidationError.from_exception_data(cls.__name__, [_detail(*e) for e in errors])
        return table


T = TypeVar("T", bound=Table)


def load(path: Path, model: type[T]) -> T:
    """Raises ConfigError. Paths in the file are relative to the file's folder."""
    return validate(read_toml(path), model, str(path), path.absolute().parent)


def read_text(path: Path) -> str:
    try:
        with path.open("rb") as file:
            raw = file.read(MAX_FILE_BYTES + 1)
        if len(raw) <= MAX_FILE_BYTES:
            return raw.decode("utf-8-sig")
        problem = f"it is larger than {MAX_FILE_BYTES >> 20} MiB"
    except OSError as error:
        problem = f"it cannot be read: {error.strerror}"
    except UnicodeDecodeError as error:
        problem = f"it is not UTF-8 text (at byte {error.start})"
    except ValueError as error:
        problem = f"it cannot be read: {error}"
    raise ConfigError(str(path), [problem])


def read_toml(path: Path) -> dict[str, Any]:
    text = read_text(path)
    try:
        return tomllib.loads(text)
    except ValueError as error:
        problem = f"it is not valid TOML: {error}"
    except RecursionError:
        problem = "its values are nested too deeply"
    raise ConfigError(str(path), [problem])


def validate(
    data: Mapping[str, Any], model: type[T], source: str = "", folder: Path | None = None
) -> T:
    try:
        return model.model_validate(dict(data), context=folder)
    except ValidationError as invalid:
        problems = [f"{_key(error['loc'])}: {_message(error)}" for error in invalid.errors()]
        raise ConfigError(source, problems) from None


def _unknown(key: str, known: Iterable[str]) -> str:
    close = get_close_matches(key, list(known), n=1)
    return f"is not a known key; did you mean {close[0]}?" if close else "is not a known key"


def _wants_tuple(annotation: Any) -> bool:
    origin = get_origin(annotation)
    return origin is tuple or (origin is not list and any(map(_wants_tuple, get_args(annotation))))


def _as_tuples(value: Any, depth: int = 8) -> Any:
    """No setting is nested so deeply, so what is left as it is will be refused."""
    if depth and isinstance(value, dict):
        return {key: _as_tuples(item, depth - 1) for key, item in value.items()}
    if depth and isinstance(value, list):
        # An array of tables is left for those tables to convert.
        return tuple(x if isinstance(x, dict) else _as_tuples(x, depth - 1) for x in value)
    return value


def _telling(errors: list[ErrorDetails]) -> list[ErrorDetails]:
    """pydantic also calls an array too short when it has only refused the array's items."""
    parents = {error["loc"][:n] for error in errors for n in range(len(error["loc"]))}
    return [e for e in errors if e["type"] != "too_short" or e["loc"] not in parents]


def _message(error: ErrorDetails) -> str:
    if error["type"] in _IN_TOML_TERMS:
        return _IN_TOML_TERMS[error["type"]]
    if error["type"] == "too_short":
        return f"needs at least {error['ctx']['min_length']} item(s)"
    return error["msg"].removeprefix("Value error, ").removeprefix("Input ")


def _detail(location: tuple[int | str, ...], message: str) -> InitErrorDetails:
    problem = PydanticCustomError("problem", "{message}", {"message": message})
    return InitErrorDetails(type=problem, loc=location, input=None)


def _key(location: tuple[int | str, ...]) -> str:
    parts = (
        f"[{part}]" if isinstance(part, int) else f".{part}" for part in location if part != ""
    )
    key = "".join(parts).removeprefix(".")
    return key if key.isprintable() else ascii(key)


def _hosts(value: Any) -> tuple[str, ...]:
    listed = isinstance(value, list | tuple) and all(isinstance(item, str) for item in value)
    if not listed and not isinstance(value, str):
        raise ValueError('should be a hostlist such as "gpu[001-016]", or an array of them')
    return tuple(hostlist.expand(value, MAX_RANKS))


def _name(value: Any) -> Any:
    if isinstance(value, str) and not hostlist.is_host_name(value):
        raise ValueError(
            "should be ASCII letters, digits, '.', '_' and '-', and start with no symbol"
        )
    return value


def _title(value: Any) -> Any:
    if isinstance(value, str) and not (value.isprintable() and 0 < len(value) <= MAX_TITLE_CHARS):
        raise ValueError(f"should be 1 to {MAX_TITLE_CHARS} printable characters")
    return value


def _path(value: Any, info: ValidationInfo) -> Path:
    if not isinstance(value, str | Path) or value == "" or "\0" in str(value):
        raise ValueError("should be a path")
    return Path(info.context or "", value)


Hostlist = Annotated[tuple[str, ...], BeforeValidator(_hosts)]
Name = Annotated[str, BeforeValidator(_name)]
Title = Annotated[str, BeforeValidator(_title)]  # only ever shown, so it may be in any script
FilePath = Annotated[Path, BeforeValidator(_path)]
