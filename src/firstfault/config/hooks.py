"""The [hooks] table: how a site hears of incidents, and takes broken hosts out of service."""

from collections.abc import Iterable
from urllib.parse import urlsplit

from pydantic import Field

from firstfault.config.loading import Table


class HooksTable(Table):
    webhook: str = Field("", repr=False)  # such a URL is often a secret
    drain: list[str] = Field(default_factory=list)  # a program and its first arguments
    max_drains_per_hour: int = Field(8, ge=0)
    timeout_s: float = Field(30.0, gt=0, le=600)

    def problems(self) -> Iterable[tuple[str, str]]:
        if self.webhook and not _is_web_address(self.webhook):
            yield "webhook", "must be an http:// or https:// URL"
        if self.drain and not self.drain[0]:
            yield "drain", "must start with the program to run"


def _is_web_address(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False
