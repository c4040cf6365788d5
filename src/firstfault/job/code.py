"""What ranks run once a rollout has changed it."""

from msgspec import Struct

NEW_CODE = "the new code"  # begins the reason of a rank that asks to go back to the old


class Code(Struct, frozen=True, omit_defaults=True):
    """It names files and holds no command, since each agent reads those by its own rules."""

    number: int = 0  # tells it from any other in this ledger. 0 is the agents' own command
    settings: str = ""  # a file whose agent.command takes the place of the agent's own
    script: str = ""  # one that takes the place of that command's script
    digest: str = ""  # of `file`, as the operator saw it

    @property
    def file(self) -> str:
        return self.script or self.settings

    @property
    def name(self) -> str:
        named = f"{self.file} ({self.digest[:8]})" if self.digest else self.file
        return named or "the agents' own command"
