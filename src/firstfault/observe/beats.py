"""Each host's latest heartbeat. Most only repeat the last, and are decoded if someone asks."""

from collections.abc import Iterable, Iterator, Mapping

import msgspec

from firstfault.wire.messages import Heartbeat

decode = msgspec.msgpack.Decoder(Heartbeat).decode


class Beats(Mapping[str, Heartbeat]):
    def __init__(self) -> None:
        # The same in what is a host's own (see `coordinator.kinds`), though the rest may be old.
        # A walk over the job should use these.
        self.standing: dict[str, Heartbeat] = {}
        self._unread: dict[str, bytes] = {}

    def __getitem__(self, host: str) -> Heartbeat:
        if host in self._unread:
            self.standing[host] = decode(self._unread.pop(host))
        return self.standing[host]

    def get(self, host: str, default: None = None) -> Heartbeat | None:  # type: ignore[override]
        return self[host] if host in self.standing else default

    def __setitem__(self, host: str, beat: Heartbeat) -> None:
        self.standing[host] = beat
        self._unread.pop(host, None)

    def __contains__(self, host: object) -> bool:
        return host in self.standing

    def __iter__(self) -> Iterator[str]:
        return iter(self.standing)

    def __len__(self) -> int:
        return len(self.standing)

    def repeat(self, hosts: Iterable[str], encoded: Iterable[bytes]) -> None:
        self._unread.update(zip(hosts, encoded, strict=True))
