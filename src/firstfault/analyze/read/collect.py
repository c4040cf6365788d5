"""Reads every file that it is given, or that is under a folder, and says what it skipped.

Worker processes are for speed, and also for safety: a damaged pickle can ask for any amount of
memory, so each worker's is capped.
"""

import gc
import gzip
import io
import os
import re
import resource
import zlib
from codecs import BOM_UTF16_BE, BOM_UTF16_LE
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, field
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path

import msgspec
from msgspec import Struct

from firstfault.analyze.read import dumps, logfile, paths, wrappers
from firstfault.analyze.read.dumps import Dump
from firstfault.analyze.read.logfile import Log
from firstfault.analyze.read.who import Labels, named_in
from firstfault.evidence.logs.classify import Classifier

JOB_FILE = "job.json"
EMPTY = "it is empty"
MAX_WORKERS = 16
MAX_WORKER_GROWTH_BYTES = 2 << 30
MAX_DUMP_BYTES = 256 << 20
MAX_LINE_CHARS = 1 << 20  # a longer line is read in pieces
MAX_FILES_PER_TASK = 256
PIECE_BYTES = 1 << 16
MIN_BYTES_PER_NUL_RUN = 8

# The answers that test sets ship beside their evidence. They are never opened.
_ANSWER_KEYS = frozenset(("expect.json", "fault_injection.log"))
_NOT_LOGS = (".md", ".py", ".sh", ".toml", ".yaml", ".yml", ".pt", ".safetensors", ".png")
_ARCHIVES = (".tar", ".tar.gz", ".tgz", ".zip", ".xz", ".bz2", ".zst")
_DUMP_NAME = re.compile(r"(\d+)(?:\.(?:json|pkl|pickle))?(?:\.gz)?$")
_JSON_DUMP = re.compile(rb'(?:\xef\xbb\xbf)?\s*\{\s*"(?:version|entries|pg_|nccl_|comm_lib)')
_NULS = re.compile(rb"\0+")
_GZIP = b"\x1f\x8b"


class Skipped(Struct, frozen=True, array_like=True, tag="skipped"):
    path: str
    why: str
    unread: bool = False  # it may be of this run, and hold anything


@dataclass
class Collected:
    logs: list[Log] = field(default_factory=list)
    dumps: dict[int, Dump] = field(default_factory=dict)
    skipped: list[Skipped] = field(default_factory=list)

    def add(self, item: Dump | Log | Skipped) -> None:
        if isinstance(item, Skipped):
            self.skipped.append(item)
        elif isinstance(item, Log):
            self.logs.append(item)
            if item.damage:
                why = f"after line {item.lines}: {item.damage}"
                self.skipped.append(Skipped(item.path, why, unread=True))
        elif (other := self.dumps.setdefault(item.rank, item)) is not item:
            older, newer = sorted((item, other), key=lambda dump: dump.created_ns)
            self.dumps[item.rank] = newer
            self.skipped.append(Skipped(older.path, f"rank {item.rank} is read from {newer.path}"))


_encode = msgspec.msgpack.Encoder().encode
_results = msgspec.msgpack.Decoder(list[Dump | Log | Skipped])


def collect(sources: Sequence[Path], patterns: Sequence[str] = ()) -> Collected:
    """Reads these files and folders. `patterns` holds the text of a site's pattern files.

    Paths are given from the deepest folder that holds them all.
    """
    collected = Collected()
    whole = [os.path.abspath(source) for source in sources]
    root = os.path.commonpath([x if os.path.isdir(x) else os.path.dirname(x) for x in whole])
    files = sorted(
        {x for each in whole for x in _files(root, os.path.relpath(each, root), collected)}
    )
    workers = max(1, min(MAX_WORKERS, len(os.sched_getaffinity(0)), len(files) // 2))
    size = max(1, min(MAX_FILES_PER_TASK, len(files) // (4 * workers)))
    tasks = [files[start : start + size] for start in range(0, len(files), size)]
    read = partial(_read_files, root, tuple(patterns))
    while tasks:
        finished = 0
        try:
            with ProcessPoolExecutor(workers, get_context("fork"), _limit_memory) as pool:
                for result in pool.map(read, tasks):
                    for item in _results.decode(result):
                        collected.add(item)
                    finished += 1
        except BrokenProcessPool:  # find the file that ends a worker: in order, then one by one
            suspects = tasks[finished]
            if workers == 1 and len(suspects) == 1:
                collected.add(Skipped(_printable(suspects[0]), "it crashed the reader", True))
                finished += 1
            elif workers == 1:
                tasks[finished : finished + 1] = [[path] for path in suspects]
            workers = 1
        tasks = tasks[finished:]
    return collected


def _files(root: str, path: str, collected: Collected) -> Iterator[str]:
    name = os.path.basename(path)
    if os.path.isdir(f"{root}/{path}"):
        yield from _walk(root, "" if path == "." else f"{path}/", collected)
    elif not os.path.isfile(f"{root}/{path}"):
        collected.add(Skipped(_printable(path), "it is not a regular file: save it as one", True))
    elif name.endswith(_ARCHIVES):
        collected.add(Skipped(_printable(path), "it is an archive: unpack it first", True))
    elif name not in _ANSWER_KEYS and name != JOB_FILE:
        yield path


def _walk(root: str, below: str, collected: Collected) -> Iterator[str]:
    try:
        with os.scandir(f"{root}/{below}") as found:
            entries = sorted(found, key=lambda entry: entry.name)
    except OSError as error:
        collected.add(Skipped(_printable(below or "."), error.strerror or str(error), True))
        return
    for entry in entries:
        path, name = below + entry.name, entry.name
        if name.startswith(".") and entry.is_dir():  # PyTorch dumps into ~/.cache/torch
            collected.add(Skipped(_printable(path), "it is a hidden folder: rename it"))
        if name.startswith(".") or name in _ANSWER_KEYS or name == JOB_FILE:
            continue
        if os.path.isdir(entry) if entry.is_symlink() else entry.is_dir():
            if entry.is_symlink() and _is_above(entry.path, f"{root}/{below}"):
                collected.add(Skipped(_printable(path), "it links to a folder above it"))
            else:
                yield from _walk(root, path + "/", collected)
        elif not (os.path.isfile(entry) if entry.is_symlink() else entry.is_file()):
            collected.add(Skipped(_printable(path), "it is not a regular file", True))
        elif name.endswith(_ARCHIVES):
            collected.add(Skipped(_printable(path), "it is an archive: unpack it first", True))
        elif name.endswith(_NOT_LOGS) or paths.is_unread(path):
            collected.add(Skipped(_printable(path), "it is neither a log nor a dump"))
        else:
            yield path


def _is_above(link: str, folder: str) -> bool:
    target = Path(link).resolve()
    return any(each.resolve() == target for each in (Path(folder), *Path(folder).parents))


def _printable(path: str) -> str:
    return path if path.isascii() else os.fsencode(path).decode(errors="replace")


def _limit_memory() -> None:
    gc.disable()  # what a file becomes has no cycles, and tracing it costs a third of the time
    in_use = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    soft, hard = resource.getrlimit(resource.RLIMIT_AS)
    if soft == resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_AS, (in_use + MAX_WORKER_GROWTH_BYTES, hard))


def _read_files(root: str, patterns: tuple[str, ...], files: list[str]) -> bytes:
    results = []
    for path in files:
        shown = _printable(path)
        try:
            results.append(msgspec.Raw(_encode(_read(root, path, shown, patterns))))
        except (OSError, EOFError, zlib.error, ValueError, OverflowError) as error:
            why = ascii(getattr(error, "strerror", None) or str(error))[1:-1][:200]
            results.append(msgspec.Raw(_encode(Skipped(shown, why, unread=why != EMPTY))))
    return _encode(results)


def dump_rank(path: str) -> int | None:
    numbered = _DUMP_NAME.search(path.rpartition("/")[2])
    return int(numbered[1]) if numbered else None


def _read(root: str, path: str, shown: str, patterns: tuple[str, ...]) -> Dump | Log:
    with open(f"{root}/{path}", "rb", buffering=0) as raw:
        stream: io.FileIO | gzip.GzipFile = raw
        if (head := raw.read(PIECE_BYTES)).startswith(_GZIP):
            raw.seek(0)
            stream = gzip.GzipFile(fileobj=raw)
            head = stream.read1(PIECE_BYTES)
        if not head:
            raise ValueError(EMPTY)
        if head.startswith((BOM_UTF16_LE, BOM_UTF16_BE)):
            raise ValueError("it is UTF-16 text: save it as UTF-8")
        numbered = _DUMP_NAME.search(shown.rpartition("/")[2])
        named_json = numbered is not None and ".json" in numbered[0] and not wrappers.has_rows(head)
        if not (dumps.is_pickle(head) or named_json or _JSON_DUMP.match(head)):
            if _is_full_of_nuls(head, stream):
                raise ValueError("it is full of NUL bytes, so binary or UTF-16: save it as UTF-8")
            stream.seek(0)
            return _read_log(stream, shown, patterns)
        if numbered is None or int(numbered[1]) >= dumps.MAX_RANKS:
            raise ValueError("it looks like a dump, but its name does not end in a rank")
        pieces = [head]
        while piece := stream.read(PIECE_BYTES):
            pieces.append(piece)
            if len(pieces) * PIECE_BYTES > MAX_DUMP_BYTES:
                raise ValueError(f"it is a dump of over {MAX_DUMP_BYTES >> 20} MiB")
    try:
        return dumps.parse(b"".join(pieces), shown, int(numbered[1]))
    except dumps.BadDump as error:
        raise ValueError(f"it is not a whole dump: {error}") from error


def _is_full_of_nuls(piece: bytes, rest: io.FileIO | gzip.GzipFile) -> bool:
    """A crash or a truncation leaves a few long runs of them, in a log that can still be read."""
    while not piece.strip(b"\0"):
        if not (piece := rest.read(PIECE_BYTES)):
            return True
    runs = len(_NULS.findall(piece)) if b"\0" in piece else 0
    return runs > max(1, len(piece) // MIN_BYTES_PER_NUL_RUN)


def _read_log(stream: io.FileIO | gzip.GzipFile, path: str, patterns: tuple[str, ...]) -> Log:
    named = paths.fields(path)
    log = Log(path, named, named_in(named), paths.is_a_kernel_log(path))
    text = io.TextIOWrapper(stream, "utf-8-sig", "replace")
    lines = wrappers.Unwrapped(iter(partial(text.readline, MAX_LINE_CHARS), ""))
    try:
        logfile.condense(lines, log, *_readers(patterns))
    except (OSError, EOFError, zlib.error) as error:
        log.damage = str(error)
    for note in (*log.notes, *log.earlier_suspects):
        note.cited = lines.number(note.last)
    log.remark = lines.remark
    return log


@cache
def _readers(patterns: tuple[str, ...]) -> tuple[Classifier, Labels]:
    classifier = Classifier(patterns)
    return classifier, Labels(classifier.labels)
