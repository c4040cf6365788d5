"""`firstfault analyze` and `firstfault classify`: logs and dumps, with no cluster."""

from __future__ import annotations

import codecs
import gc
import io
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, cast

import click
import msgspec

from firstfault.cli import render
from firstfault.cli.options import EXISTING_FILE
from firstfault.evidence.logs import patterns
from firstfault.evidence.logs.classify import MAX_LINE_CHARS, Classifier, Reading
from firstfault.report import words

if TYPE_CHECKING:
    from firstfault.analyze.report import Report

MAX_REMARKS_SHOWN = 10
PIECE_BYTES = 1 << 16

_patterns_option = click.option(
    "--patterns",
    "pattern_files",
    type=EXISTING_FILE,
    multiple=True,
    envvar="FIRSTFAULT_PATTERNS",
    help="A site's pattern file, tried before the built-in ones. May be repeated.",
)


@click.command()
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option(
    "--job", "job_file", type=EXISTING_FILE, help="The job file.  [default: job.json in a folder]"
)
@_patterns_option
@click.option("--full", is_flag=True, help="Show every finding, link and skipped file.")
@click.option("--json", "as_json", is_flag=True, help="Print the verdict as JSON.")
def analyze(
    paths: tuple[Path, ...],
    job_file: Path | None,
    pattern_files: tuple[Path, ...],
    full: bool,
    as_json: bool,
) -> None:
    """Find the root in collected logs, Flight Recorder dumps or both.

    Give files as they are, such as one Slurm output, or folders, which are searched to any depth.
    A kernel log needs its host in its path, and a dump's name must end in its rank.
    """
    from firstfault.analyze import report
    from firstfault.analyze.read.jobfile import BadJobFile

    site_patterns = _read_patterns(pattern_files)
    gc.disable()  # one short run that keeps nearly all that it makes
    try:
        found = report.analyze(*paths, job_file=job_file, patterns=site_patterns)
    except (report.NoEvidence, BadJobFile) as error:
        raise click.ClickException(render.inert(str(error))) from error
    finally:
        gc.freeze()  # or the first collection would trace it all
        gc.enable()
    if as_json:
        read = {"logs": found.logs, "lines": found.lines, "dumps": found.dumps}
        answer = msgspec.to_builtins(found.verdict) | {
            "read": read,
            "skipped": [{"path": each.path, "why": each.why} for each in found.skipped],
            "ranks_without_files": found.ranks_without_files,
            "notes": found.notes,
        }
        click.echo(json.dumps(answer, sort_keys=True, separators=(",", ":")))  # ASCII, so inert
    else:
        click.echo("\n".join(render.verdict_lines(found.verdict, full=full)))
        click.echo("\n".join(_account(found, full)))


@click.command()
@_patterns_option
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object for each line.")
def classify(pattern_files: tuple[Path, ...], as_json: bool) -> None:
    """Show how each line of standard input is read: its role, kind and fields."""
    classifier = Classifier(_read_patterns(pattern_files))
    encode_lines, out = msgspec.json.Encoder().encode_lines, sys.stdout.buffer
    for lines in _as_they_come(cast(io.BufferedReader, sys.stdin.buffer)):
        readings = [classifier.classify(line.rstrip("\r")) for line in lines]
        out.write(encode_lines(readings) if as_json else b"".join(map(_shown, readings)))
        out.flush()


def _as_they_come(stream: io.BufferedReader) -> Iterator[list[str]]:
    """Only a newline ends a line: a progress bar's carriage returns must not add answers."""
    decode, rest = codecs.getincrementaldecoder("utf-8-sig")("replace").decode, ""
    while piece := stream.read1(PIECE_BYTES):
        *lines, rest = (rest + decode(piece)).split("\n")
        if len(rest) > 2 * MAX_LINE_CHARS:
            rest = rest[:MAX_LINE_CHARS] + rest[-MAX_LINE_CHARS:]
        yield lines
    if rest := rest + decode(b"", True):
        yield [rest]


def _shown(reading: Reading) -> bytes:
    fields = " ".join(f"{name}={value}" for name, value in reading.fields.items())
    shown = f"{reading.role:<8}  {reading.kind:<20}  {fields}".rstrip()
    return render.inert(shown).encode() + b"\n"


def _read_patterns(paths: tuple[Path, ...]) -> list[str]:
    texts = []
    for path in paths:
        try:
            texts.append(path.read_text("utf-8-sig"))
            patterns.parse(texts[-1])
        except (OSError, ValueError) as error:
            raise click.ClickException(render.inert(f"{path}: {error}")) from error
    return texts


def _account(found: Report, full: bool) -> list[str]:
    logs = f"{words.count(found.logs, 'log')} ({words.count(found.lines, 'line')})"
    lines = [f"Read {logs} and {words.count(found.dumps, 'dump')}"]
    if found.ranks_without_files:
        lines.append(f"  nothing from ranks {words.numbers(found.ranks_without_files)}")
    remarks = [*found.notes, *(f"skipped {each.path}: {each.why}" for each in found.skipped)]
    shown = remarks if full else [render.clip(each) for each in remarks[:MAX_REMARKS_SHOWN]]
    lines += [render.inert(f"  {each}") for each in shown]
    if hidden := len(remarks) - len(shown):
        lines.append(f"  ... and {hidden:,} more; --full lists them")
    return lines
