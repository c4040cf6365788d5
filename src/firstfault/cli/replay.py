"""`firstfault replay`: recomputes a verdict from its evidence bundle, with no cluster."""

from pathlib import Path

import click
import msgspec

from firstfault.attribution import bundle as bundles
from firstfault.attribution import older, verifier
from firstfault.attribution.case import name_hosts
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import Verdict, to_json
from firstfault.cli.render import headline, verdict_lines


@click.command()
@click.argument("bundle", type=click.Path(exists=True, path_type=Path))
@click.option("--json", "as_json", is_flag=True, help="Print the verdict as JSON.")
def replay(bundle: Path, as_json: bool) -> None:
    """Recompute the verdict of BUNDLE, an exported folder or the bundle file in it.

    If the folder holds the recorded verdict.json, its certificates must pass the verifier, and the
    two must match byte for byte. A bundle from other rules than this release's is judged by this
    release's, and both verdicts are shown.
    """
    file = bundle / bundles.FILE_NAME if bundle.is_dir() else bundle
    recorded = file.with_name("verdict.json")
    try:
        expected = recorded.read_bytes() if recorded.exists() else None
        evidence = bundles.decode(file.read_bytes())
        stored = None if expected is None else msgspec.json.decode(expected, type=Verdict)
        if is_older := evidence.rules_version < bundles.RULES_VERSION:
            verdict = older.attribute(evidence)
            _compare(evidence.rules_version, stored, verdict)
        else:
            verdict = attribute(evidence)
            if stored:
                _verify(stored, evidence, recorded)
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
    if not is_older and expected not in (None, to_json(verdict)):
        raise click.ClickException(f"this verdict differs from the one recorded in {recorded}")


def _verify(stored: Verdict, evidence: bundles.Bundle, path: Path) -> None:
    if objections := list(verifier.objections(stored, evidence)):
        raise click.ClickException(f"the verdict in {path} is not proved: {objections[0]}")


def _compare(version: int, stored: Verdict | None, replayed: Verdict | None) -> None:
    lines = [
        f"The rule version differs: this bundle was decided by version {version}, "
        f"and is replayed by version {bundles.RULES_VERSION}."
    ]
    if stored:
        lines.append(f"Stored verdict: {headline(stored)}")
        lines += _differences(stored, replayed) or ["Both name the same roots."]
    click.echo("\n".join(lines), err=True)


def _differences(stored: Verdict, replayed: Verdict | None) -> list[str]:
    hosts, lines = replayed.hosts if replayed else (), []
    if dropped := [host for host in stored.hosts if host not in hosts]:
        lines.append(f"The roots differ: this evidence proves no fault of {name_hosts(dropped)}.")
    if added := [host for host in hosts if host not in stored.hosts]:
        lines.append(f"The roots differ: the stored verdict left out {name_hosts(added)}.")
    return lines
