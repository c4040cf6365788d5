"""The error for a job that cannot train rightly as it is written or set up."""


class RefusalError(RuntimeError, ValueError, TypeError):
    """Its text says what to change. No host is at fault, and no restart can help.

    The coordinators know it by its name. It is each of the built-in errors that a script may
    expect for a bad call.
    """

    __module__ = "firstfault.torch"
