"""What a file's path says of it, by the formats and words in paths.toml."""

import re
import tomllib
from functools import lru_cache
from importlib.resources import files

_DATA = tomllib.loads((files("firstfault.analyze.read") / "paths.toml").read_text("utf-8"))
_FORMATS = [re.compile(each, re.ASCII) for each in _DATA["formats"]]
_UNREAD = re.compile(_DATA["unread"])
_RANDOM: re.Pattern[str] = re.compile(_DATA["random"])
_KERNEL_WORDS = frozenset(_DATA["kernel_words"])
_KIND_WORDS = _KERNEL_WORDS.union(_DATA["kind_words"])
_COMMON_WORDS = _KIND_WORDS.union(_DATA["common_words"])

_WORD = re.compile(r"[a-z]+")
_ROTATED = re.compile(r"[.-]\d+(?:\.gz)?$")  # logrotate's count or date
ADDRESS = re.compile(r"\d{1,3}(?:\.\d{1,3}){3}")
_TOKEN = re.compile(rf"{ADDRESS.pattern}|[A-Za-z0-9][A-Za-z0-9-]*")
_KERNEL_WORD = re.compile(rf"(?:{'|'.join(sorted(_KERNEL_WORDS))})(?![a-z])")
_KIND = "|".join(sorted(_KIND_WORDS))
# As in slurm-88412-HOST-stderr. A long number that stands by itself is a job's, or a date.
_AROUND_A_NAME = re.compile(rf"^(?:(?:{_KIND}|\d+)-)+|(?:-(?:{_KIND}|\d{{5,}}))+$")


def fields(path: str) -> dict[str, str]:
    found = filter(None, (each.search(path) for each in _FORMATS))
    return {name: text for match in found for name, text in match.groupdict().items() if text}


def before_rotation(path: str) -> str:
    return _ROTATED.sub("", path)


def without_random_folders(path: str) -> str:
    return _RANDOM.sub("run", path)


def without_host(path: str, host: str) -> str:
    for name in (host, host.partition(".")[0]) if host else ():
        path = path.replace(name, "*")
    return path


def is_unread(path: str) -> bool:
    return _UNREAD.search(path) is not None


def is_a_kernel_log(path: str) -> bool:
    return _KERNEL_WORD.search(path.lower()) is not None


def could_be_a_host(name: str) -> bool:
    return bool(ADDRESS.fullmatch(name)) or not _COMMON_WORDS.issuperset(
        _WORD.findall(name.lower())
    )


@lru_cache(1 << 14)
def possible_hosts(part: str) -> list[str]:
    """The pieces of a folder's or a file's name that could be a host's."""
    tokens = (_AROUND_A_NAME.sub("", token) for token in _TOKEN.findall(part))
    return list(filter(could_be_a_host, tokens))
