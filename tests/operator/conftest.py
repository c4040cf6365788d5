import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.operator.staged import PATIENCE_S, Ledger, serving

expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture(scope="module")
def browser():
    if not (program := shutil.which("chromium") or shutil.which("chromium-browser")):
        pytest.skip("the page's tests need chromium on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program)


@pytest.fixture
def page(browser):
    with browser.new_context(ignore_https_errors=True) as context:
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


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
