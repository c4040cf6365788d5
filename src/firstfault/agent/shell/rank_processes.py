"""The shell's hold on each rank: its process, its board and its log."""

import asyncio
import os
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

import structlog
from msgspec.structs import replace

from firstfault.agent.shell.follow import START, Cursor, FileFollower
from firstfault.agent.shell.launch import Launcher, SeesProcesses
from firstfault.agent.shell.rendezvous import PortTaken
from firstfault.agent.shell.spawn import family, open_files
from firstfault.agent.shell.waiter import retire_log
from firstfault.job.spec import Job
from firstfault.job.view import Saved, View
from firstfault.rank import run_folder as files
from firstfault.rank.board import BoardFile, reserve_board
from firstfault.rank.progress import Progress
from firstfault.rank.run_folder import Assignment
from firstfault.store.disk import PRIVATE_FOLDER, open_private

LOG_GAP_S = 0.02  # a rank's lines gather for this long, so that a storm is read in chunks
STOP_CHECK_AFTER_S = 0.1  # a rank that is moving is spared the system calls
MAX_LOG_BYTES = 256 << 20  # of disk for each rank's log, beyond what has yet to be read
MAX_OLD_LOGS = 64
CANNOT_RUN = 127  # as a shell reports it

_log = structlog.get_logger()

Key = tuple[int, int]  # rank, generation


class Screen(Protocol):
    """Reads the logs of adopted ranks for itself, and at its own pace."""

    def follow(self, rank: int, log: Path, offset: int) -> None: ...

    def shown_to(self, log: Path) -> int | None: ...


# This host writes a rank's log, so its kernel tells of each change, on any file system.
LOG_CHECK_S = 30.0


class _Held(NamedTuple):
    assignment: Assignment
    board: BoardFile
    log: FileFollower
    bell: int | None = None  # held open only if the rank listens to one that has lost its name

    def close(self) -> None:
        self.board.close()
        self.log.close()
        if self.bell is not None:
            os.close(self.bell)


class RankProcesses:
    def __init__(
        self,
        host: str,
        run_dir: Path,
        log_dir: Path,
        launcher: Launcher,
        on_lines: Callable[[Key, list[str], int | None], None],
        on_exit: Callable[[Key, int | None], None],
        screen: Screen | None = None,
    ) -> None:
        self._host, self._run_dir, self._log_dir, self._screen = host, run_dir, log_dir, screen
        self._launcher, self._on_lines, self._on_exit = launcher, on_lines, on_exit
        self._processes = launcher if isinstance(launcher, SeesProcesses) else None
        self._held: dict[Key, _Held] = {}
        self._stretches: list[tuple[Key, FileFollower]] = []  # of ended ranks' logs, still unread
        self._job: Job | None = None
        self._view: View | None = None
        self._saved: Saved = {}
        self._written: tuple[Job | None, View | None] = (None, None)  # to the run folder
        self._postponed: list[Key] = []  # whose start waits for room there
        self._has_warned = False

    def progress(self, rank: int, generation: int) -> Progress | None:
        held = self._held.get((rank, generation))
        found = held.board.read() if held else None
        if held is None or found is None or self._processes is None:
            return found
        if time.monotonic() - found.moved_at_s < STOP_CHECK_AFTER_S:
            return found
        if self._processes.is_stopped(held.assignment):
            # Whatever it last published, a stopped process is neither waiting nor working.
            entered = max(0, found.enqueued - len(found.pending))
            return replace(
                found, pending=(), enqueued=entered, awaits=(), allowed_s=0.0, suspended=True
            )
        # A rank that waits for the console's reader is not still by any fault of its own. An
        # allowance would not do, since those end when a peer times out.
        held_until_s = self._processes.held_until_s(held.assignment)
        return replace(found, moved_at_s=held_until_s) if held_until_s > found.moved_at_s else found

    def cursors(self) -> dict[str, Cursor]:
        return {held.assignment.log_path: held.log.cursor for held in self._held.values()}

    def pids(self) -> dict[Key, int]:
        see = self._processes
        pids = {key: see.pid(held.assignment) for key, held in self._held.items()} if see else {}
        return {key: pid for key, pid in pids.items() if pid}

    def announce(self, job: Job, view: View, saved: Saved | None) -> None:
        self._job, self._view = job, view
        self._saved = self._saved if saved is None else saved
        self.catch_up()

    def catch_up(self) -> None:
        """Does what the run folder had no room for. No stop waits for that."""
        try:
            self._write_orders()
            while self._postponed:
                reserve_board(self._assignment(self._postponed[0], self._ordered_job).path("board"))
                self._start(self._postponed.pop(0))
        except OSError as error:
            if not self._has_warned:
                _log.error("cannot write the run folder; trying on", error=str(error))
            self._has_warned = True
        else:
            self._has_warned = False

    def _write_orders(self) -> None:
        job, view = self._job, self._view
        if job is None or view is None or (job is self._written[0] and view is self._written[1]):
            return
        try:
            if job is not self._written[0]:
                files.announce(self._run_dir, self._saved)
                files.announce(self._run_dir, job)
            files.announce(self._run_dir, view)
        except OSError:
            self._written = (None, None)
            (self._run_dir / "view").unlink(missing_ok=True)  # or it would pass for the latest
            raise
        self._written = (job, view)
        for held in self._held.values():
            files.ring(held.assignment.path("bell") if held.bell is None else _reopening(held.bell))

    @property
    def _ordered_job(self) -> Job:
        return self._job or files.read_job(self._run_dir, files.OLDEST_FORMAT)

    @property
    def announced(self) -> bool:
        """Whether the run folder still has what was last written there."""
        names = ("job", "view") if self._written[0] else ()
        return all(os.path.exists(f"{self._run_dir}/{name}") for name in names)

    def put_back(self) -> None:
        """Fills a run folder that was removed. Ranks keep the files that they have open."""
        for key, held in self._held.items():
            kept = self._kept_by_rank(held.assignment)
            if held.bell is None and "bell" in kept:
                held = held._replace(bell=files.open_bell(kept["bell"]))
            if "board" not in kept and held.board.read() is None:  # its rank will open a new one
                held.board.close()
                held = held._replace(board=BoardFile(held.assignment.path("board")))
            self._held[key] = held
        self._written = (None, None)
        self.catch_up()

    def disown(self) -> None:
        """Puts a blank board in the place of each rank's, so that no agent reads them again."""
        for key, held in self._held.items():
            held.board.close()
            held.assignment.path("board").unlink(missing_ok=True)
            self._held[key] = held._replace(board=BoardFile(held.assignment.path("board")))

    def start(self, key: Key) -> None:
        if key in self._held:  # by a rank from under another ledger
            self._let_go(key)
        self._postponed.append(key)
        self.catch_up()

    def _start(self, key: Key) -> None:
        try:
            assignment = self._assignment(key, self._ordered_job)
            self._log_dir.mkdir(PRIVATE_FOLDER, exist_ok=True)  # someone may have cleared old logs
            retire_log(assignment.log_path)
            open_private(Path(assignment.log_path), "wb").close()
            self._hold(key, assignment, START)
            self._launcher.start(assignment, partial(self._on_exit, key))
        except PortTaken as error:
            # No host is at fault, and it says so as a rank would, which ends the job.
            at = Progress(0, 0, 0, "loading", (), {}, time.monotonic(), refusal=str(error))
            self._held[key].board.write(replace(at, epoch=key[1]))
            asyncio.get_running_loop().call_soon(self._on_exit, key, CANNOT_RUN)
        except OSError as error:
            # It is told as the rank's own error, since the rank's log may be what is wrong.
            later = asyncio.get_running_loop().call_soon
            later(self._on_lines, key, [f"{type(error).__name__}: {error}"], None)
            later(self._on_exit, key, CANNOT_RUN)

    def never_started(self, key: Key, job: Job) -> bool:
        """Whether an agent died between deciding to start this rank and doing so."""
        assignment = self._assignment(key, job)
        if self._processes is None or not (self._run_dir / "job").exists():
            return False  # its traces would have gone with the run folder
        files_left = any(assignment.path(suffix).exists() for suffix in ("pid", "exit"))
        log = Path(assignment.log_path)
        if files_left or (log.exists() and log.stat().st_size):
            return False
        if assignment.path("board").exists():
            with closing(BoardFile(assignment.path("board"))) as board:
                if board.read() is not None:
                    return False
        return self._processes.trace(assignment) is None

    def adopt(self, key: Key, job: Job, cursors: dict[str, Cursor]) -> bool | None:
        """Whether its exit will be told; None if there is no trace of it, as after a reboot."""
        assignment = self._assignment(key, job)
        kept = {} if assignment.path("board").exists() else self._kept_by_rank(assignment)
        if not any(assignment.path(suffix).exists() for suffix in ("board", "pid", "exit")):
            return None
        self._hold(key, assignment, cursors.get(assignment.log_path, START), **kept)
        if self._screen:
            self._screen.follow(key[0], self._log_path(key), self._held[key].log.cursor.offset)
        return self._launcher.adopt(assignment, partial(self._on_exit, key))

    def stop(self, key: Key) -> None:
        if held := self._held.get(key):
            self._launcher.stop(held.assignment)
        elif key in self._postponed:
            self._postponed.remove(key)
            asyncio.get_running_loop().call_soon(self._on_exit, key, None)

    def drain(self, key: Key) -> None:
        if held := self._held.get(key):
            for stretch in held.log.read_ending():
                self.read_later(key, stretch)

    def read_later(self, key: Key, stretch: Cursor) -> None:
        log = FileFollower(self._log_path(key), partial(self._on_lines, key), stretch)
        self._stretches.append((key, log))

    def stretches(self) -> tuple[tuple[int, int, Cursor], ...]:
        """Those that are still unread. It closes the rest."""
        for key, log in [each for each in self._stretches if each[1].finished]:
            log.close()
            self._stretches.remove((key, log))
        return tuple((*key, log.cursor) for key, log in self._stretches)

    def abandon_stretches(self) -> int:
        """Returns how many lines they held."""
        count = sum(log.count_unread() for _, log in self._stretches)
        while self._stretches:
            self._stretches.pop()[1].close()
        return count

    def keep_only(self, keys: set[Key]) -> None:
        """Lets go of ranks that the core has forgotten, and of all but the newest old logs."""
        self._postponed = [key for key in self._postponed if key in keys]
        gone = [key for key in self._held if key not in keys]
        for key in gone:
            self._let_go(key)
        if gone:
            in_use = {files.stem(*key) for key in keys}
            old = [path for path in self._log_dir.glob("rank-*.log") if path.stem not in in_use]
            with suppress(OSError):  # someone else is clearing up, or the disk is failing
                for path in sorted(old, key=os.path.getmtime)[:-MAX_OLD_LOGS]:
                    path.unlink(missing_ok=True)
                    path.with_suffix(".log.1").unlink(missing_ok=True)

    def trim_logs(self) -> None:
        unread = {key for key, _ in self._stretches}
        for key in self._held.keys() - unread:
            log = self._held[key].log
            shown = self._screen.shown_to(self._log_path(key)) if self._screen else None
            unshown = 0 if shown is None else log.cursor.offset - shown
            log.keep_last(MAX_LOG_BYTES + max(0, unshown))

    @property
    def empty(self) -> bool:
        return not self._held and not self._postponed

    def close(self) -> None:
        self._launcher.close()
        for held in self._held.values():
            held.close()
        self._held.clear()
        while self._stretches:
            self._stretches.pop()[1].close()

    def _let_go(self, key: Key) -> None:
        held = self._held.pop(key)
        held.close()
        for suffix in ("board", "bell", "out", "pid", "held", "exit", "exit.new"):
            held.assignment.path(suffix).unlink(missing_ok=True)

    def _assignment(self, key: Key, job: Job) -> Assignment:
        return Assignment(
            host=self._host,
            rank=key[0],
            local_rank=key[0] % job.ranks_per_host,
            generation=key[1],
            run_dir=str(self._run_dir),
            log_path=str(self._log_path(key)),
        )

    def _log_path(self, key: Key) -> Path:
        return self._log_dir / f"{files.stem(*key)}.log"

    def _hold(
        self,
        key: Key,
        assignment: Assignment,
        cursor: Cursor,
        board: Path | None = None,
        bell: Path | None = None,
    ) -> None:
        log = FileFollower(
            Path(assignment.log_path),
            partial(self._on_lines, key),
            cursor,
            LOG_GAP_S,
            check_s=LOG_CHECK_S,
        )
        ringer = files.open_bell(bell) if bell else None
        self._held[key] = _Held(
            assignment, BoardFile(board or assignment.path("board")), log, ringer
        )

    def _kept_by_rank(self, assignment: Assignment) -> dict[str, Path]:
        """Paths that open the removed board and bell which a running rank still holds."""
        pid = self._processes.trace(assignment) if self._processes else None
        names = {
            f"{assignment.path(suffix).resolve()} (deleted)": suffix for suffix in ("board", "bell")
        }
        held = (file for each in family([pid] if pid else []) for file in open_files(each))
        return {names[name]: path for path, name in held if name in names}


def _reopening(descriptor: int) -> Path:
    return Path(f"/proc/self/fd/{descriptor}")
