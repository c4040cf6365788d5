"""A format that a release has written keeps its schema, or gets a new version."""

import json

import pytest
from msgspec import defstruct

from tests.formats.schemas import KEPT, SCHEMAS, find, fingerprint, version_of
from tests.formats.test_versions import ROWS

RELEASED = json.loads(KEPT.read_text())


@pytest.mark.parametrize("constant", SCHEMAS)
def test_a_released_version_keeps_its_schema(constant):
    if any(each.startswith("torch.") for each in SCHEMAS[constant]):
        pytest.importorskip("torch")
    version, released = version_of(constant), RELEASED.get(constant, {})
    now = fingerprint([*map(find, SCHEMAS[constant])])
    is_new = all(int(version) > int(each) for each in released)
    assert is_new or now == released.get(version), (
        f"{', '.join(SCHEMAS[constant])} no longer have the fields that version {version} was "
        f"released with. Raise firstfault.{constant} and its row in docs/formats.md, and keep "
        "reading the old version. Leave fingerprints.json alone: `python -m tests.formats.schemas` "
        "adds the new version to it before a release"
    )


def test_each_format_in_the_manual_has_a_schema():
    files = {file.strip("` ") for _, _, listed in ROWS for file in listed.split(",")}
    assert files == {each.partition(":")[0].replace(".", "/") + ".py" for each in SCHEMAS}


def test_a_fingerprint_shows_any_change_to_the_fields_but_not_to_a_classs_name():
    def of(*fields, name="Inner"):
        return fingerprint([defstruct("Outer", [("parts", list[defstruct(name, fields)])])])

    a, b = ("a", int), ("b", int, 0)
    changed = [
        of(a, b),
        of(a),
        of(("a", int | None), b),
        of(a, ("c", int, 0)),
        of(a, ("b", int, 1)),
    ]
    assert len(set(changed)) == len(changed) and of(a, b, name="Other") == changed[0]
