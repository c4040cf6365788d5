"""The API's bearer tokens, which a credentials folder holds as tokens/ROLE.token."""

from contextlib import suppress
from pathlib import Path

# Each role, weakest first, with the paths that it may post to. Every role may read.
ROLES: dict[str, tuple[str, ...]] = {
    "reader": (),
    "monitor": ("/v1/events",),
    "job": ("/v1/actions/start", "/v1/actions/stop"),
    "operator": ("/",),
}


def may_post(role: str, path: str) -> bool:
    return "/" in ROLES[role] or path in ROLES[role]


def read_tokens(credentials: Path) -> dict[str, str]:
    """Role -> token, weakest first. A role whose file is empty or unreadable is left out."""
    tokens = {}
    for role in ROLES:
        with suppress(OSError, UnicodeError):
            tokens[role] = (credentials / "tokens" / f"{role}.token").read_text("utf-8-sig").strip()
    return {role: token for role, token in tokens.items() if token}


def strongest_token(credentials: Path) -> str:
    if not (tokens := read_tokens(credentials)):
        raise ValueError(f"{credentials / 'tokens'} holds no token that you can read")
    return list(tokens.values())[-1]
