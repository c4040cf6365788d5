"""Tells followers that their files have changed. The standard library has no inotify.

All agents in an event loop share one instance, because a user may have only a few of them.
"""

import asyncio
import ctypes
import os
import struct
from collections.abc import Callable
from pathlib import Path
from typing import ClassVar

_MODIFY, _ATTRIB, _DELETE_SELF, _MOVE_SELF, _OVERFLOW = 0x2, 0x4, 0x400, 0x800, 0x4000
_EVENT = struct.Struct("iIII")  # watch, mask, cookie, name's length (0 for a watched file)

_libc = ctypes.CDLL(None)

Listener = Callable[[bool], None]  # told whether the path may now name another file


class Notifier:
    _by_loop: ClassVar[dict[asyncio.AbstractEventLoop, "Notifier"]] = {}

    def __init__(self, loop: asyncio.AbstractEventLoop, descriptor: int) -> None:
        self._loop = loop
        self._descriptor = descriptor
        self._listeners: dict[int, list[Listener]] = {}
        loop.add_reader(descriptor, self._read)

    @classmethod
    def watch(cls, path: Path, listener: Listener) -> Callable[[], None] | None:
        """Returns what ends the watch, or None if the kernel has none to give."""
        loop = asyncio.get_running_loop()
        if loop not in cls._by_loop:
            descriptor = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
            if descriptor < 0:
                return None
            cls._by_loop[loop] = cls(loop, descriptor)
        return cls._by_loop[loop]._add(path, listener)

    def _add(self, path: Path, listener: Listener) -> Callable[[], None] | None:
        mask = _MODIFY | _ATTRIB | _DELETE_SELF | _MOVE_SELF
        watch = _libc.inotify_add_watch(self._descriptor, os.fsencode(path), mask)
        if watch < 0:
            self._close_if_unused()
            return None
        self._listeners.setdefault(watch, []).append(listener)
        return lambda: self._remove(watch, listener)

    def _remove(self, watch: int, listener: Listener) -> None:
        self._listeners[watch].remove(listener)
        if not self._listeners[watch]:
            del self._listeners[watch]
            _libc.inotify_rm_watch(self._descriptor, watch)
            self._close_if_unused()

    def _close_if_unused(self) -> None:
        if not self._listeners:
            del self._by_loop[self._loop]
            self._loop.remove_reader(self._descriptor)
            os.close(self._descriptor)

    def _read(self) -> None:
        try:
            data = os.read(self._descriptor, 1 << 16)
        except BlockingIOError:
            return
        masks: dict[int, int] = {}
        for watch, mask, _, _ in _EVENT.iter_unpack(data):
            for each in self._listeners if mask & _OVERFLOW else (watch,):
                masks[each] = masks.get(each, 0) | mask
        for watch, mask in masks.items():
            for listener in list(self._listeners.get(watch, ())):
                listener(mask != _MODIFY)
