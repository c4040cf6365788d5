"""The `firstfault` command. A subcommand's module is imported only when it runs."""

from importlib import import_module

import click

# name -> (module in this package, summary). The module defines a command of that name.
COMMANDS = {
    "demo": ("sim.demo", "Break a small simulated job and watch it recover."),
    "init": ("init", "Write a cluster's configuration and credentials."),
    "up": ("sim.up", "Run a lasting local cluster with simulated ranks."),
    "doctor": ("doctor", "Check a configuration, this machine and the coordinators."),
    "coordinator": ("coordinator", "Run one coordinator."),
    "agent": ("agent", "Run this host's agent."),
    "run": ("run.command", "Launch a PyTorch script as torchrun would, and watch it."),
    "status": ("read", "Show the job, its suspects and the quorum."),
    "incidents": ("read", "List verdicts and their plans."),
    "explain": ("read", "Show an incident's verdict and evidence chain."),
    "why": ("read", "Say why a host was or was not blamed."),
    "hosts": ("read", "List hosts and their standing."),
    "history": ("read", "Show every decision and operator action."),
    "report": ("read", "Show goodput, lost time by cause, and repeat offenders."),
    "events": ("read", "Filter, page through or follow the stored events."),
    "export": ("read", "Save an incident's evidence bundle or trace."),
    "start": ("operate", "Start or resubmit the job."),
    "stop": ("operate", "End the job. An elastic one saves a checkpoint first."),
    "pause": ("operate", "Hold plans. Verdicts go on."),
    "resume": ("operate", "Let plans go on."),
    "evict": ("operate", "Move the job off hosts, for maintenance."),
    "resize": ("operate", "Change the number of replicas, while the job trains."),
    "release": ("operate", "Return quarantined hosts to the spare pool."),
    "diagnose": ("diagnose", "Test idle hosts, as a burn-in."),
    "spares": ("operate", "Manage the spare pool."),
    "restart": ("operate", "Restart the whole job from its last checkpoint."),
    "rollback": ("operate", "Restart the whole job from an earlier checkpoint."),
    "recover": ("operate", "Resume deciding after a majority of coordinators was lost."),
    "backup": ("backup", "Copy a running coordinator's ledger and events."),
    "coordinators": ("coordinators", "List, add, move or retire coordinators."),
    "replay": ("replay", "Recompute a verdict from its evidence bundle."),
    "analyze": ("analyze", "Find the root in collected logs or Flight Recorder dumps."),
    "classify": ("analyze", "Show how each line of standard input is read."),
    "sim": ("sim.scenarios", "Run or fuzz simulated jobs."),
    "bench": ("bench.group", "Measure the main job, ingest and the rules."),
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module = import_module(f"firstfault.cli.{COMMANDS[cmd_name][0]}")
        command: click.Command = getattr(module, cmd_name)
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in COMMANDS.items()])


@click.group(cls=_LazyGroup)
@click.version_option(package_name="firstfault")
def main() -> None:
    """Name the host that broke a training job, and restart only what depends on it."""
