"""Whose fault it is when a rank's process ends.

A script that an uncaught exception has ended is judged by that, whatever then ends its process.

`CAUSES` asks in turn, and the first answer stands. Each question is about one source of evidence:

1. It meant to end: it refused to train, finished, or was terminated.
2. Its GPU's runtime raised an error about the hardware, so its device is dead.
3. A signal that nobody's failure would send (SIGKILL, SIGSEGV, ...) is this host's doing,
   unless an unchanged script had given up on a peer by then, and the kernel has no record of it.
4. It raised an error. That is its own, unless it only wrapped a peer's.
5. With no status, the kernel's record of a kill stands for one.
6. It had seen a peer's error or a time-out, so it is a victim.
7. Only the status is left. If that is lost too, and it may have been done, nobody is blamed.
"""

from collections.abc import Collection
from dataclasses import dataclass, replace
from signal import SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGKILL, SIGSEGV, SIGTERM

from msgspec import Struct

from firstfault.agent.core.last_words import CLUE_SLACK_S, Clue, LastWords
from firstfault.evidence.events import Cause
from firstfault.evidence.logs.classify import KILLS, signature
from firstfault.evidence.positions import UNWATCHED_S, RankState
from firstfault.rank.progress import Progress

# The signals that a program's own bad instruction brings on it.
_CRASHES: dict[int, str] = {
    SIGSEGV: "a segmentation fault",
    SIGBUS: "a bus error",
    SIGILL: "an illegal instruction",
    SIGFPE: "an arithmetic fault",
}
# The kernel's records that agree with each signal. None is a signal that is not known.
_RECORDS: dict[int | None, Collection[str]] = {
    None: KILLS,
    SIGKILL: ("oom_kill",),
    **dict.fromkeys(_CRASHES, ("segfault",)),
}
# A wrapping shell reports its child's signal as 128 + the number.
_THROUGH_A_SHELL = {128 + number: -number for number in (SIGABRT, SIGKILL, SIGTERM, *_CRASHES)}
# An uncaught exception ends Python with status 1, and C++ with an abort. None is not known.
_UNCAUGHT = (1, -SIGABRT, None)
_OF_CUDA = ("cuda_error", "illegal_address")  # how a GPU's fault reaches a process


class Ending(Struct, frozen=True):
    state: RankState
    kind: str = ""
    text: str = ""
    cause: Cause | None = None  # None: it is no fault of this host
    signature: str = ""


BLAMELESS = Ending("failed")


@dataclass(frozen=True, kw_only=True)
class Exit:
    """All that is known of a process that has ended."""

    host: str
    rank: int
    elastic: bool
    reported: int | None  # its status: negative for a signal, and None if its waiter was killed too
    at: Progress
    words: LastWords
    kill: Clue | None  # the kernel's record of having just killed a process
    device: Clue | None  # a recent record of a GPU's fault that could not be tied to this job

    @property
    def code(self) -> int | None:
        return _THROUGH_A_SHELL.get(self.reported or 0, self.reported)

    @property
    def signal(self) -> int | None:
        return -self.code if self.code and self.code < 0 else None

    @property
    def worked_at_s(self) -> float:
        """Its exit handlers may still make moves."""
        return min(self.at.moved_at_s, self.at.raised_at_s or self.at.moved_at_s)

    @property
    def error(self) -> Clue | None:
        return self.words.error(self.worked_at_s)

    @property
    def own_error(self) -> Clue | None:
        """Text about hardware that did not end it is only something that it printed."""
        error = self.error
        return error if error and error.reading.role != "hardware" else None

    @property
    def gave_up(self) -> bool:
        """An elastic rank that notices a peer's error waits for a view. Any other exits."""
        return self.at.noticed and not self.elastic

    @property
    def raised_symptom_at_s(self) -> float:
        """An elastic rank logs each peer's error and regroups, so it can leave one behind."""
        has_regrouped = self.elastic and not self.at.noticed
        return self.words.uncaught_symptom_at_s if has_regrouped else self.words.raised_symptom_at_s

    def is_recent(self, at_s: float) -> bool:
        return at_s >= self.worked_at_s - CLUE_SLACK_S


def judge(ended: Exit) -> Ending:
    return judge_exception(ended) or _first_cause(ended)


def judge_exception(ended: Exit) -> Ending | None:
    """The fault behind an uncaught exception, if there is one. Its process may still run."""
    if ended.at.raised_at_s is None or ended.error is None:
        return None
    ending = _first_cause(replace(ended, reported=1))
    return ending if ending.cause else None


def _first_cause(ended: Exit) -> Ending:
    return next(filter(None, (cause(ended) for cause in CAUSES)))


def _on_purpose(ended: Exit) -> Ending | None:
    """Status 0 is not enough from an elastic rank. An unchanged script cannot always say more."""
    if ended.at.refusal:
        return BLAMELESS  # the job ends with its reason
    clean = (0, None) if ended.at.state == "finished" else () if ended.elastic else (0,)
    if ended.code in clean:
        return Ending("finished")
    return Ending("terminated") if ended.signal == SIGTERM else None


def _of_its_device(ended: Exit) -> Ending | None:
    error, record = ended.error, ended.device
    if error is None:
        return None
    if record and error.reading.kind in _OF_CUDA:
        return Ending("crashed", record.reading.kind, record.line, "device")
    if error.reading.role == "hardware" and ended.code in _UNCAUGHT and _was_fatal(error, ended):
        return Ending("crashed", error.reading.kind, error.line, "device")
    return None


def _was_fatal(error: Clue, ended: Exit) -> bool:
    """An exit flushes whatever text the script had printed last. An abort does not."""
    if error.site:
        return True
    is_thrown = "what():" in error.line or ended.signal == SIGABRT or ended.device is not None
    return is_thrown and ended.words.raised_symptom_at_s <= error.at_s


def _by_a_signal(ended: Exit) -> Ending | None:
    error = ended.own_error
    if ended.signal not in (None, SIGABRT) or (error and error.reading.kind in KILLS):
        return BLAMELESS if ended.gave_up and not ended.kill else _killed(ended, error)
    return None


def _of_an_error(ended: Exit) -> Ending | None:
    if (error := ended.own_error) is None:
        return None
    if ended.gave_up or ended.is_recent(ended.raised_symptom_at_s):
        return BLAMELESS
    alike = signature(error.reading, error.line, ended.host, error.site)
    return Ending("crashed", error.reading.kind, error.line, "exception", alike)


def _by_the_kernels_record(ended: Exit) -> Ending | None:
    return _killed(ended) if ended.code is None and ended.kill and not ended.gave_up else None


def _as_a_victim(ended: Exit) -> Ending | None:
    symptom_at_s = ended.words.symptom_at_s
    if ended.elastic and symptom_at_s < ended.at.moved_at_s:  # it has moved on since
        symptom_at_s = ended.raised_symptom_at_s
    return BLAMELESS if ended.at.noticed or ended.is_recent(symptom_at_s) else None


def _by_its_status(ended: Exit) -> Ending:
    code, at = ended.code, ended.at
    # A watched script says when it is done, so only its silence tells against it.
    was_watched = at.state != "loading" and at.allowed_s != UNWATCHED_S
    if code is None and not (ended.elastic or was_watched):
        return BLAMELESS
    if code is None or code < 0:
        return _killed(ended)
    early = "" if code else " before the job's last step"
    text = f"rank {ended.rank} exited with status {code}{early}"
    return Ending("crashed", "exit", text, "exception", f"exit status {code}")


CAUSES = (
    _on_purpose,
    _of_its_device,
    _by_a_signal,
    _of_an_error,
    _by_the_kernels_record,
    _as_a_victim,
    _by_its_status,
)


def _killed(ended: Exit, printed: Clue | None = None) -> Ending:
    """A record of a kill counts only if it agrees with the signal, where that is known."""
    number = ended.signal
    for clue in filter(None, (ended.kill, printed)):
        if (kind := clue.reading.kind) in _RECORDS.get(number, ()):
            return Ending("crashed", kind, clue.line, "killed", kind)
    if number is None:
        kind, how, alike = "vanished", "ended without a word", "no exit status"
    elif number in _CRASHES:
        kind, how, alike = "segfault", f"crashed with {_CRASHES[number]}", "segfault"
    elif number == SIGABRT:
        kind, how, alike = "aborted", "aborted without a word", f"signal {number}"
    else:
        kind, how, alike = "killed", f"was killed by signal {number}", f"signal {number}"
    return Ending("crashed", kind, f"rank {ended.rank} {how}", "killed", alike)
