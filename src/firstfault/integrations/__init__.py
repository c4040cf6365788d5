"""Training frameworks and schedulers. Each is an optional extra, and this file imports none."""

import re
from collections.abc import Mapping
from importlib.metadata import version


def check_version(package: str, least: str, below: str) -> None:
    """Call it before importing anything that another release may lack."""
    found = version(package)
    if not _release(least) <= _release(found) < _release(below):
        raise _refusal(
            f"firstfault does not support {package} {found}; install '{package}>={least},<{below}'"
        )


def check_settings(framework: str, unsupported: Mapping[str, object]) -> None:
    """Refuses, all at once, each setting whose value is true. Its key names it for the user."""
    if found := [name for name, is_set in unsupported.items() if is_set]:
        raise _refusal(f"firstfault cannot run {framework} with {'; or with '.join(found)}")


def _refusal(text: str) -> BaseException:
    from firstfault.torch.refusal import RefusalError  # a scheduler's integration has no PyTorch

    return RefusalError(text)


def _release(text: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", text)[:3]))
