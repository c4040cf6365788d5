"""`firstfault analyze` and `firstfault classify`: logs and dumps, with no cluster."""

import gc
import io
import sys
from pathlib import Path

import click
import msgspec

from firstfault.analyze import report
from firstfault.analyze.layout import BadJobFile
from firstfault.api import words
from firstfault.cli import render
from firstfault.cli.options import EXISTING_FILE, EXISTING_FOLDER
from firstfault.logs import patterns
from firstfault.logs.classify import Classifier

MAX_SKIPPED_SHOWN = 10
MAX_LINE_CHARS = 1 << 20  # the rest of a longer line is read past

_patterns_option = click.option(
    "--patterns",
    "pattern_files",
    type=EXISTING_FILE,
    multiple=True,
    envvar="FIRSTFAULT_PATTERNS",
    help="A site's pattern file, tried before the built-in ones. May be repeated.",
)


@click.command()
@click.argument("folder", type=EXISTING_FOLDER)
@click.option(
    "--job", "job_file", type=EXISTING_FILE, help="The job file.  [default: FOLDER/job.json]"
)
@_patterns_option
@click.option("--full", is_flag=True, help="Show every finding, link and skipped file.")
@click.option("--json", "as_json", is_flag=True, help="Print the verdict as JSON.")
def analyze(
    folder: Path, job_file: Path | None, pattern_files: tuple[Path, ...], full: bool, as_json: bool
) -> None:
    """Find the root in collected logs, Flight Recorder dumps or both.

    FOLDER is searched to any depth. Put each host's logs in a folder named after it. A dump's
    name must end in its rank. Dumps alone need no job file.
    """
    site_patterns = _read_patterns(pattern_files)
    gc.disable()  # one short run that keeps nearly all that it makes
    try:
        found = report.analyze(folder, job_file, site_patterns)
    except (report.NoEvidence, BadJobFile) as error:
        raise click.ClickException(render.inert(str(error))) from error
    finally:
        gc.enable()
    if as_json:
        read = {"logs": found.logs, "lines": found.lines, "dumps": found.dumps}
        answer = msgspec.to_builtins(found.verdict) | {
            "read": read,
            "skipped": [{"path": each.path, "why": each.why} for each in found.skipped],
            "ranks_without_files": found.ranks_without_files,
        }
        click.echo(msgspec.json.encode(answer, order="deterministic"))
    else:
        click.echo("\n".join(render.verdict_lines(found.verdict, full=full)))
        click.echo("\n".join(_account(found, full)))


@click.command()
@_patterns_option
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object for each line.")
def classify(pattern_files: tuple[Path, ...], as_json: bool) -> None:
    """Show how each line of standard input is read: its role, kind and fields."""
    classifier = Classifier(_read_patterns(pattern_files))
    # Only a newline ends a line: a progress bar's carriage returns must not add answers.
    lines = io.TextIOWrapper(sys.stdin.buffer, "utf-8-sig", "replace", newline="\n")
    encode, out = msgspec.json.Encoder().encode, sys.stdout.buffer
    following = not lines.seekable() and sys.stdout.isatty()
    while line := lines.readline(MAX_LINE_CHARS):
        piece = line
        while len(piece) == MAX_LINE_CHARS and not piece.endswith("\n"):
            piece = lines.readline(MAX_LINE_CHARS)
            line = line[:MAX_LINE_CHARS] + piece
        reading = classifier.classify(line.rstrip("\r\n"))
        if as_json:
            out.write(encode(reading) + b"\n")
        else:
            fields = " ".join(f"{name}={value}" for name, value in reading.fields.items())
            shown = f"{reading.role:<8}  {reading.kind:<20}  {fields}".rstrip()
            out.write(render.inert(shown).encode() + b"\n")
        if following:
            out.flush()
    out.flush()


def _read_patterns(paths: tuple[Path, ...]) -> list[str]:
    texts = []
    for path in paths:
        try:
            texts.append(path.read_text("utf-8-sig"))
            patterns.parse(texts[-1])
        except (OSError, ValueError) as error:
            raise click.ClickException(render.inert(f"{path}: {error}")) from error
    return texts


def _account(found: report.Report, full: bool) -> list[str]:
    logs = f"{words.count(found.logs, 'log')} ({words.count(found.lines, 'line')})"
    lines = [f"Read {logs} and {words.count(found.dumps, 'dump')}"]
    if found.ranks_without_files:
        lines.append(f"  nothing from ranks {words.numbers(found.ranks_without_files)}")
    shown = found.skipped if full else found.skipped[:MAX_SKIPPED_SHOWN]
    lines += [render.inert(f"  skipped {each.path}: {each.why}") for each in shown]
    if hidden := len(found.skipped) - len(shown):
        lines.append(f"  ... and {words.count(hidden, 'more file')}; --full lists them")
    return lines
