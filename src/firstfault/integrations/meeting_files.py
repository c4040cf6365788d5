"""The files of one lineage's meetings.

A script may broadcast any object, so they are pickles. Others may be able to write in the job's
folder, so each is signed, under its name, and is unpickled only if a host has done that.
"""

import os
import pickle
import secrets
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

from firstfault.rank.run_folder import CREDENTIALS, Assignment
from firstfault.torch import RefusalError
from firstfault.wire.signatures import Signatures, Unsigned


def of_this_host() -> Signatures | None:
    """None in a cluster with no credentials, which trusts every user of its one machine."""
    seat = Assignment.from_environment()
    credentials = Path(seat.run_dir, CREDENTIALS)
    return Signatures(credentials, seat.host) if credentials.is_symlink() else None


class MeetingFiles:
    def __init__(self, folder: Path, signatures: Callable[[], Signatures | None]) -> None:
        self.folder, self._find_signatures = folder, signatures
        self._renewed_by = b""

    def names(self) -> set[str]:
        """A listing is fresh on a network's storage too, where a look at one name may not be."""
        try:
            return set(os.listdir(self.folder))
        except FileNotFoundError:
            return set()

    def read(self, name: str) -> list[Any]:
        """Raises FileNotFoundError."""
        return list(pickle.loads(self._checked(name)))

    def put(self, name: str, values: list[Any]) -> None:
        self._draft(name, pickle.dumps(values)).replace(self.folder / name)

    def put_first(self, name: str, values: list[Any]) -> None:
        """Unless it is there."""
        draft = self._draft(name, pickle.dumps(values))
        with suppress(FileExistsError, FileNotFoundError):
            (self.folder / name).hardlink_to(draft)
        draft.unlink(missing_ok=True)

    def remove(self, name: str) -> None:
        (self.folder / name).unlink(missing_ok=True)

    def renew(self, is_lasting: Callable[[str], bool]) -> None:
        """Signs those again after a change of credentials, since a new process lacks the old."""
        if self._signatures and self._signatures.certificate != self._renewed_by:
            self._renewed_by = self._signatures.certificate
            for name in filter(is_lasting, self.names()):
                with suppress(FileNotFoundError):
                    self._draft(name, self._checked(name)).replace(self.folder / name)

    @cached_property
    def _signatures(self) -> Signatures | None:
        return self._find_signatures()

    def _checked(self, name: str) -> bytes:
        data = (self.folder / name).read_bytes()
        try:
            return self._signatures.check(self._title(name), data) if self._signatures else data
        except Unsigned:
            raise RefusalError(
                f"{self.folder / name} should hold what the script's ranks sent each other, but no "
                "host with these credentials has signed it; check who can write to that folder, "
                "and run the job again"
            ) from None

    def _draft(self, name: str, data: bytes) -> Path:
        self.folder.mkdir(parents=True, exist_ok=True)
        signed = self._signatures.sign(self._title(name), data) if self._signatures else data
        (draft := self.folder / secrets.token_hex(8)).write_bytes(signed)
        return draft

    def _title(self, name: str) -> str:
        return f"{self.folder.name}/{name}"
