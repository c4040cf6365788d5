"""Whether the checkpoint that a script asks to resume from is one that the job's state stands for.

The job's own checkpoints take its place. That is right if the job began from it, or has saved it
last. Any other means another experiment, which would silently continue this one.
"""

import os
from collections.abc import Callable

from firstfault.integrations.together import Together
from firstfault.torch import RefusalError

_RECORDS = "resumed"


def check(
    together: Together, setting: str, asked: object, is_latest: Callable[[str], bool]
) -> None:
    """The first process of each run decides, since a replacement finds other files."""
    path = os.path.realpath(asked) if isinstance(asked, str | os.PathLike) else ""
    earlier = together.settled(_RECORDS)  # none, in a folder of 0.4.0
    is_free = not (path and together.has_begun and earlier)
    fits = is_free or (path, True) in earlier or is_latest(path)
    path, fits = together.settle(f"{_RECORDS}/{together.job_name}", (path, fits))
    if not fits:
        raise RefusalError(
            f"{setting} is {path}, but {together.folder} holds a job that neither began from that "
            f"checkpoint nor saved it last; leave {setting} out to go on with that job, or give "
            "this run another folder"
        )
    if path and together.has_begun and together.job.leads:
        print(f"firstfault: the job goes on from {together.folder}, in place of {path}", flush=True)
