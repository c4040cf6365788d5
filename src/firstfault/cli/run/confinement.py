"""Has the kernel keep a rehearsal's ranks from changing real files, however they write."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from firstfault.agent.shell.setup import SHARED_MEMORY
from firstfault.cli.run import jail

_JAIL = sys.executable, "-I", "-S", jail.__file__


class Confinement(NamedTuple):
    prefix: list[str]  # of a command
    environment: dict[str, str]
    overlays: list[str]  # the folders in which writes succeed, and are thrown away


class UnconfinedError(Exception):
    pass


@contextmanager
def confined(overlays: Iterable[Path], writable: Iterable[Path]) -> Iterator[Confinement]:
    """All commands share one view, so that a rank reads what another has written."""
    with ExitStack() as stack:
        made = tempfile.TemporaryDirectory(prefix="firstfault-", ignore_cleanup_errors=True)
        scratch = Path(stack.enter_context(made)).resolve()
        (temporary := scratch / "tmp").mkdir()
        real = _folders([*writable, temporary, SHARED_MEMORY])
        wanted = _folders([*overlays, scratch.parent])
        plan = jail.Plan([each for each in wanted if each != "/"], real, str(scratch), [])
        covered, namespaces, trouble = _mount(plan, stack)
        if not namespaces:
            try:
                jail.check_landlock()
            except OSError as error:
                raise UnconfinedError(
                    f"it has neither a mount namespace ({trouble}) nor Landlock ({error.strerror})"
                ) from None
        is_covered = any(map(scratch.is_relative_to, covered))
        prefix = [*_JAIL, "enter", json.dumps(plan._replace(namespaces=namespaces))]
        yield Confinement(prefix, {} if is_covered else {"TMPDIR": str(temporary)}, covered)


def _folders(paths: Iterable[Path]) -> list[str]:
    return sorted({str(each.resolve()) for each in paths if os.path.isdir(each)})


def _mount(plan: jail.Plan, stack: ExitStack) -> tuple[list[str], list[str], str]:
    """The overlays, and the namespaces, which last as long as `stack`. Or else why it has none."""
    pipe, namespaces = subprocess.PIPE, []
    command = [*_JAIL, "mount", json.dumps(plan)]
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as child:
        if not (child.stdout and (answer := child.stdout.readline())):
            return [], [], child.communicate()[1].strip().rpartition("\n")[2]
        for kind in ("user", "mnt"):
            path = f"/proc/{child.pid}/ns/{kind}"
            if not os.path.samefile(path, f"/proc/self/ns/{kind}"):
                stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
                namespaces.append(f"/proc/{os.getpid()}/fd/{descriptor}")
    return json.loads(answer), namespaces, ""
