"""Which host a trusted line is about, where it says so itself."""

from firstfault.evidence.logs.classify import Reading


def is_about(reading: Reading, host: str, field: str = "host") -> bool:
    """A name with a domain is the same host as that name alone. Two domains are two hosts."""
    named, own = str(reading.fields.get(field, host)).lower(), host.lower()
    named = own if named.partition(".")[0] == "localhost" else named
    return named == own or named.partition(".")[0] == own or own.partition(".")[0] == named
