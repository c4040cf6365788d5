"""How a request can fail. Kept apart so that the command line can name them cheaply."""


class Unreachable(Exception):
    """No coordinator answered, or none had a quorum. Trying again may work."""


class Rejected(Exception):
    """The request is wrong, or the job's state does not allow it."""


class NotFound(Rejected):
    pass


class Misdirected(Exception):
    """Only another coordinator can answer it."""


class TooEarly(Exception):
    """It is refused, but an empty ledger cannot record that, so another try may yet succeed."""


class TooMany(Exception):
    """A stated limit is reached, until time frees some of it."""
