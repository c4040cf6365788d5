"""The [agent] table: settings of the agent on every host."""

from pathlib import Path

from pydantic import Field

from firstfault.config.loading import FilePath, Table


class AgentTable(Table):
    data: FilePath = Field(Path("agent"), validate_default=True)
