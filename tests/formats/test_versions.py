"""The manual's table of formats gives the versions that the code has."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
ROWS = re.findall(
    r"(?m)^\| (.+) \| (\d+) \| (`.+\.py`) \|$", (ROOT / "docs/formats.md").read_text()
)
CONSTANT = r'(?m)^(RULES_VERSION|VERSION|FORMAT|MEMORY_FORMAT|MAGIC) = (?:b"[a-z ]+)?(\d+)'


def test_the_table_is_found():
    assert len(ROWS) > 10


@pytest.mark.parametrize(("name", "version", "files"), ROWS)
def test_a_format_has_the_version_that_the_manual_says(name, version, files):
    for file in re.findall(r"`(.+?)`", files):
        found = re.findall(CONSTANT, (ROOT / "src/firstfault" / file).read_text())
        is_rules = name.startswith("The rules")
        assert [n for key, n in found if (key == "RULES_VERSION") == is_rules] == [version]
