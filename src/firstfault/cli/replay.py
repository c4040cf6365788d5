"""`firstfault replay`: recomputes a verdict from its evidence bundle, with no cluster."""

from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from firstfault.attribution import bundle as bundles
from firstfault.attribution import older, verifier
from firstfault.attribution.case import name_hosts
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import Verdict, to_json
from firstfault.cli.render import headline, inert, verdict_lines


@click.command()
@click.argument("bundle", type=click.Path(exists=True, path_type=Path))
@click.option("--json", "as_json", is_flag=True, help="Print the verdict as JSON.")
def replay(bundle: Path, as_json: bool) -> None:
    """Recompute the verdict of BUNDLE, an exported folder or the bundle file in it.

    If the folder holds the recorded verdict.json, its certificates must pass the verifier, and the
    two must match byte for byte. One from other rules than this release's is checked against its
    evidence and printed as it was recorded, with a note of what this release's rules would say.
    """
    file = bundle / bundles.FILE_NAME if bundle.is_dir() else bundle
    recorded = file.with_name("verdict.json")
    try:
        stored = _read_verdict(recorded) if recorded.exists() else None
    except (OSError, ValueError, RecursionError) as error:
        raise click.ClickException(f"cannot read {recorded}: {inert(str(error))}") from error
    try:
        evidence = bundles.decode(file.read_bytes())
        is_certified = evidence.rules_version >= bundles.FIRST_CERTIFIED_RULES
        verdict = attribute(evidence) if is_certified else older.attribute(evidence)
        if evidence.rules_version < bundles.RULES_VERSION and (stored or verdict):
            _compare(evidence.rules_version, stored, verdict)
            if stored:
                _prove(older.objections(stored, evidence, verdict), recorded)
                verdict = stored
        elif stored:
            _prove(verifier.objections(stored, evidence), recorded)
    except (OSError, ValueError) as error:
        raise click.ClickException(f"cannot replay {file}: {error}") from error
    except LookupError as error:
        raise click.ClickException(f"the evidence in {file} is inconsistent: {error!r}") from error
    if verdict is None:
        raise click.ClickException(f"the evidence in {file} does not add up to a verdict")
    if as_json:
        click.echo(to_json(verdict), nl=False)
    else:
        click.echo("\n".join(verdict_lines(verdict)))
    if stored and to_json(stored) != to_json(verdict):
        raise click.ClickException(f"this verdict differs from the one recorded in {recorded}")


def _read_verdict(path: Path) -> Verdict:
    return msgspec.json.decode(path.read_text("utf-8-sig"), type=Verdict)


def _prove(objections: Iterator[str], path: Path) -> None:
    if objection := next(objections, ""):
        raise click.ClickException(f"the verdict in {path} is not proved: {inert(objection)}")


def _compare(version: int, stored: Verdict | None, replayed: Verdict | None) -> None:
    lines = [
        f"The rule version differs: this bundle was decided by version {version}, "
        f"and this release has version {bundles.RULES_VERSION}."
    ]
    if stored:
        lines.append(f"Stored verdict: {headline(stored)}")
        lines.append(
            f"This release's rules give: {headline(replayed) if replayed else 'no verdict'}"
        )
        lines += _differences(stored, replayed) or ["Both name the same roots."]
        lines.append("What follows is the stored verdict.")
    else:
        lines.append(
            "With no verdict.json, what follows is this release's, and may not be that one."
        )
    click.echo("\n".join(map(inert, lines)), err=True)


def _differences(stored: Verdict, replayed: Verdict | None) -> list[str]:
    hosts, lines = replayed.hosts if replayed else (), []
    if dropped := [host for host in stored.hosts if host not in hosts]:
        lines.append(f"The roots differ: this release's rules do not name {name_hosts(dropped)}.")
    if added := [host for host in hosts if host not in stored.hosts]:
        lines.append(f"The roots differ: the stored verdict left out {name_hosts(added)}.")
    return lines
