"""A rank's parent. It outlives the agent, and writes down how the rank ended.

Only a process's parent learns its exit status, and a restarted agent is nobody's parent. This
file runs as a script, once for each rank, so it imports only what a bare interpreter holds.
"""

import os
import sys

SIGKILL = 9
INHERITED_DESCRIPTORS = 1024


def wait(pid: int, path: str, fenced_whole: bool) -> None:
    """Writes the status to `path` as one line. It is negative for a signal."""
    os.closerange(3, INHERITED_DESCRIPTORS)
    # Until it is reaped, no other process can take its number, and so its group's.
    ending = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    try:
        if fenced_whole and ending and ending.si_status:
            os.killpg(pid, SIGKILL)  # the job goes on, so what the rank began must not
    finally:
        code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        folder = os.path.dirname(path)
        os.makedirs(folder, 0o700, exist_ok=True)  # it may have been removed
        if os.lstat(folder).st_uid == os.geteuid():
            os.write(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), b"%d\n" % code)


if __name__ == "__main__":
    try:
        wait(int(sys.argv[1]), sys.argv[2], sys.argv[3] == "1")
    finally:
        os._exit(0)  # at once, and with no traceback, which would be read as the rank's own
