"""For a rank's script, so that a fault comes in a known state however quick the machine is."""

import os
import threading
import time
from pathlib import Path

from firstfault import watch
from firstfault.rank.run_folder import Assignment, read_view

PATIENCE_S = 100


def view():
    return read_view(Path(Assignment.from_environment().run_dir))


def wait_for(is_so):
    with watch.long_section(PATIENCE_S):
        while not is_so():
            time.sleep(0.01)


def await_file(path):
    wait_for(lambda: os.path.exists(path))


def await_return():
    """Within a step's block, until every replica that is away has been let in again."""
    wait_for(lambda: not view().healing)


def await_checkpoint(step):
    """Until a full restart would load it, and find what this rank keeps of the step after it."""
    wait_for(lambda: (recorded := view().recorded) and recorded.step >= step)
    wait_for(lambda: all(thread.name != "witness" for thread in threading.enumerate()))


def await_own_end():
    """For a process that is about to be ended, since a quick job could end first."""
    wait_for(lambda: False)
