"""The error for a job that cannot train rightly as it is written or set up."""


class RefusalError(RuntimeError, ValueError, TypeError):
    """Its text says what to change. No host is at fault, and no restart can help.

    A rank that exits after one ends the job. It is each of the built-in errors that a script may
    expect for a bad call.
    """

    __module__ = "firstfault.torch"


def is_of_the_host(error: Exception) -> bool:
    """Whether a load failed for this host's device or memory, so that another host may do."""
    return any(words in str(error) for words in ("CUDA", "DefaultCPUAllocator"))


def refusal_behind(error: BaseException | None) -> RefusalError | None:
    """A script may wrap it in an error of its own."""
    while error is not None and not isinstance(error, RefusalError):
        error = error.__context__
    return error
