"""`python -m firstfault.integrations.kubernetes PROGRAM`, with $FIRSTFAULT_CONFIG set."""

from importlib import import_module
from pathlib import Path

import click

from firstfault.config import CONFIG_VARIABLE
from firstfault.logfmt import log_to_stderr

# Each is imported only when it runs, since only the controller has the Kubernetes client.
PROGRAMS = {
    "controller": ("controller", "run"),
    "membership": ("membership", "run"),
    "train": ("train", "run"),
    "agent": ("train", "run_agent"),
    "kernel-log": ("kernel_log", "run"),
}


@click.command()
@click.argument("program", type=click.Choice(list(PROGRAMS)))
@click.option("--config", type=click.Path(path_type=Path), envvar=CONFIG_VARIABLE, required=True)
def main(program: str, config: Path) -> None:
    """Run one of the Helm chart's programs."""
    log_to_stderr()
    module, function = PROGRAMS[program]
    try:
        raise SystemExit(getattr(import_module(f"{__package__}.{module}"), function)(config))
    except (OSError, ValueError) as error:
        raise click.ClickException(str(error)) from error


if __name__ == "__main__":
    main()
