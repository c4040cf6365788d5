"""How the commands that keep running write their own log."""

import os
import sys
from contextlib import suppress
from typing import TextIO, cast


class _Stderr:
    """A line that cannot be written, as on a full disk, is dropped. Nothing is buffered."""

    def write(self, text: str) -> None:
        with suppress(OSError):
            os.write(2, text.encode(errors="backslashreplace"))

    def flush(self) -> None:
        pass


def log_to_stderr() -> None:
    """Call it before anything imports structlog.

    structlog loads rich if it can, for a renderer that is not used here. That is a tenth of an
    agent's memory, so rich is hidden for the length of the import.
    """
    hide = "rich" not in sys.modules
    if hide:
        sys.modules["rich"] = None  # type: ignore[assignment]
    import structlog

    if hide:
        del sys.modules["rich"]
    structlog.configure(
        processors=[
            structlog.processors.TimeStamper(fmt="iso", key="time"),
            structlog.processors.add_log_level,
            structlog.processors.format_exc_info,
            structlog.processors.LogfmtRenderer(key_order=["time", "level", "event"]),
        ],
        logger_factory=lambda *_: structlog.WriteLogger(cast(TextIO, _Stderr())),
    )
