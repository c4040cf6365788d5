import pytest

from tests.operator.staged import Ledger, serving


@pytest.fixture
def ledger():
    ledger = Ledger()
    ledger.break_h2()
    return ledger


@pytest.fixture
def url(tmp_path, ledger, monkeypatch):
    """An API without credentials, whose configuration is in the working directory."""
    monkeypatch.chdir(tmp_path)
    with serving(tmp_path, ledger) as url:
        yield url
