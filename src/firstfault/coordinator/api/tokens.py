"""The API's bearer tokens, which a credentials folder holds as tokens/ROLE.token."""

from contextlib import suppress
from pathlib import Path

ROLES = ("reader", "monitor", "operator")  # each may do all that those before it may


def read_tokens(credentials: Path) -> dict[str, str]:
    """Role -> token, weakest first. A role whose file is empty or unreadable is left out."""
    tokens = {}
    for role in ROLES:
        with suppress(OSError):
            tokens[role] = (credentials / "tokens" / f"{role}.token").read_text("utf-8-sig").strip()
    return {role: token for role, token in tokens.items() if token}


def strongest_token(credentials: Path) -> str:
    if not (tokens := read_tokens(credentials)):
        raise ValueError(f"{credentials / 'tokens'} holds no token that you can read")
    return list(tokens.values())[-1]
