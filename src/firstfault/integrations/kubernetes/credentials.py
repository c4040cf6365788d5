"""The credentials folder, kept in Secrets that the chart leaves empty.

A node may read all of any Secret that one of its pods mounts, so each reader has its own.
"""

import threading
from fnmatch import fnmatch
from pathlib import Path

from firstfault.config.cluster import Config
from firstfault.integrations.kubernetes.api import Api
from firstfault.integrations.kubernetes.settings import Settings, credentials_of, write_files
from firstfault.wire import tls
from firstfault.wire.credentials import rotate, write_credentials
from firstfault.wire.peers import Peer

CONTROLLER = Peer("coordinator", "controller")
# The first has everything, and the others are made from it.
_SECRETS = {
    "authority": ("ca.*", "probe.key", "tokens/*", "coordinator/*"),
    "coordinators": ("ca.pem", "tokens/*", "coordinator/c[0-9]*"),
    "trust": ("ca.pem",),
}


class Authority:
    def __init__(self, api: Api, config: Config, settings: Settings) -> None:
        """Makes what is missing, and takes the step of a rotation that the chart asks for."""
        self.folder, self._lock = credentials_of(config), threading.Lock()
        secrets = {part: api.secret(part) for part in _SECRETS}
        kept = secrets["authority"]
        # A release that is installed again may have a new ledger, which knows of no old fault.
        self.owner = f"{settings.namespace}/{settings.release}/{kept.metadata.uid[:8]}"
        write_files(self.folder, {key.replace("_", "/"): data for key, data in kept.data.items()})
        addresses = {table.name: table.host for table in config.coordinators}
        write_credentials(self.folder, addresses | {CONTROLLER.name: settings.controller}, ())
        if settings.rotate:
            rotate(self.folder, settings.rotate)
        files = self._read(*filter(Path.is_file, self.folder.rglob("*")))
        for part, patterns in _SECRETS.items():
            own = (name for name in files if any(fnmatch(name, each) for each in patterns))
            api.fill(secrets[part], {name.replace("/", "_"): files[name] for name in own})

    def files_for(self, host: str) -> dict[str, bytes]:
        folder, own = self.folder, tls.certificate_path(self.folder, Peer("host", host))
        with self._lock:
            if not own.exists():
                write_credentials(folder, {}, [host])
        return self._read(tls.authority_path(folder), tls.probe_key_path(folder), own)

    def _read(self, *paths: Path) -> dict[str, bytes]:
        return {str(path.relative_to(self.folder)): path.read_bytes() for path in paths}
