"""Marks for tests of the README's known issues. Each such test asks for the right outcome."""

import pytest


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def the_rest_is_an_open_bug(request, reason):
    """What the test has asserted so far must hold, so one run serves for both."""
    request.applymarker(open_bug(reason))
