import json
import os
import subprocess
import sys
from pathlib import Path
from subprocess import PIPE

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from firstfault.cli.main import main
from firstfault.evidence.logs import patterns
from firstfault.evidence.logs.classify import MAX_LINE_CHARS, Classifier, classify, signature
from firstfault.evidence.logs.kernel import is_from_a_program

FIELD = Path(__file__).parents[3] / "shared" / "field" / "lines.jsonl"
OURS = [
    row.split("\t")
    for row in Path(__file__).with_name("lines.tsv").read_text().splitlines()
    if not row.startswith("#")
]
PREFIXES = (
    "",
    "  17: ",
    "[default3]:",
    "[1,19]<stderr>:",
    "2025-03-04T02:17:45.118204377Z stderr F ",
    "Mar  4 02:17:45 h1 python[99]: ",
    "[pod/trainer-3/main] ",
    "h12: ",
    "\x1b[36m(Worker pid=7, ip=10.0.0.9)\x1b[0m \x1b[31m",
    " 63%|██████▎   | 630/1000 [52:10<30:38,  4.97s/it]",
    "\ufeff\x00\x00",
)
SITE = """
[[line]]
means = "hardware/coolant_leak"
words = "leak"
regex = 'leak detected in tray (?P<tray>\\d+)'

[table.xid]
"hardware/row_remap" = [63]
"""


@pytest.mark.parametrize("prefix", PREFIXES)
def test_each_source_is_read_behind_each_prefix(prefix):
    wrong = []
    for meaning, fields, line in OURS:
        reading = classify(prefix + line)
        if f"{reading.role}/{reading.kind}" != meaning or any(
            reading.fields.get(name) != value for name, value in json.loads(fields).items()
        ):
            wrong.append((line, reading))
    assert wrong == []


@pytest.mark.skipif(not FIELD.exists(), reason="../shared/field is absent")
def test_the_field_lines():
    expected = [json.loads(row) for row in FIELD.read_text().splitlines()]
    text = "".join(each["line"] + "\n" for each in expected)
    output = CliRunner().invoke(main, ["classify", "--json"], input=text).stdout
    for each, row in zip(expected, output.splitlines(), strict=True):
        reading = json.loads(row)
        assert reading["role"] == each["role"], each["id"]
        assert reading["fields"] | each["fields"] == reading["fields"], each["id"]


def test_the_command_answers_once_for_each_line_whatever_its_bytes():
    lines = [
        b"\xef\xbb\xbfKeyError: 1\r",
        b"",
        b"\xff\xfe\x00",
        b"10%\r20%\rKeyError",
        b"x" * 3_000_000,
    ]
    result = CliRunner().invoke(
        main, ["classify", "--json"], input=b"\n".join([*lines, b"OSError"])
    )
    kinds = [json.loads(row)["kind"] for row in result.stdout.splitlines()]
    assert kinds == ["exception", "unknown", "unknown", "exception", "unknown", "exception"]


def test_each_answer_comes_before_the_next_line_is_sent():
    command = [sys.executable, "-m", "firstfault", "classify", "--json"]
    env = {name: value for name, value in os.environ.items() if name != "PYTHONUNBUFFERED"}
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, bufsize=0, env=env) as process:
        for line, kind in ((b"KeyError: 1\n", "exception"), (b"step 2\n", "progress")):
            process.stdin.write(line)
            assert json.loads(process.stdout.readline())["kind"] == kind


def test_log_text_cannot_drive_the_terminal():
    output = CliRunner().invoke(main, ["classify"], input="KeyError: \x1b]0;owned\x07\n").stdout
    assert "exception" in output
    assert "\x1b" not in output


def test_a_site_adds_lines_and_overrides_tables():
    site = Classifier([SITE])
    leak = site.classify("bmc: leak detected in tray 4")
    assert (leak.role, leak.kind, leak.fields) == ("hardware", "coolant_leak", {"tray": "4"})
    assert site.classify("NVRM: Xid (PCI:0000:17:00): 63, Row Remapper").role == "hardware"
    assert site.classify("NVRM: Xid (PCI:0000:17:00): 92, High rate").role == "benign"


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("hardware/coolant_leak", "fatal/leak", "ROLE is one of"),
        ('"leak"', '"Leak 4"', "letters a to z"),
        ("(?P<tray>", "(?P<tray", "number 1"),
        ("regex", "regexp", "unknown field"),
        ("[[line]]", "format = 2\n[[line]]", "format 2"),
        ("[[line]]", "[[line", "line 2"),
    ],
)
def test_a_bad_pattern_file_is_refused_with_its_cause(tmp_path, old, new, cause):
    path = tmp_path / "site.toml"
    path.write_text(SITE.replace(old, new))
    result = CliRunner().invoke(main, ["classify", "--patterns", str(path)], input="")
    assert result.exit_code == 1
    assert "site.toml" in result.stderr
    assert cause in result.stderr


def test_the_built_in_files_pass_the_checks_for_a_site():
    folder = Path(patterns.__file__).with_name("data")
    assert sorted(path.stem for path in folder.iterdir()) == sorted(patterns.BUILT_IN)
    assert all(patterns.parse(path.read_text()).line for path in folder.iterdir())


def test_signatures_ignore_prefixes_and_numbers():
    lines = [
        "[rank3]: OSError: shard-12 at 0x7fab",
        " 9: [default1]:[rank70]: OSError: shard-7 at 0x1",
    ]
    first, second = (signature(classify(line), line) for line in lines)
    assert first == second != signature(classify("OSError: quota"), "OSError: quota")


def test_an_error_at_the_end_of_a_very_long_line_is_seen():
    assert classify("=" * 100 * MAX_LINE_CHARS + "[rank3]: KeyError: 'x'").kind == "exception"


_pieces = st.sampled_from([word for _, _, line in OURS for word in line.split()] + ["9" * 5000])


@settings(max_examples=500, deadline=None)
@given(st.sampled_from(OURS), st.integers(0, 200), st.lists(_pieces | st.text(max_size=9)))
def test_any_line_gets_an_answer_that_is_json(row, cut, pieces):
    line = row[2][:cut] + " ".join(pieces) + row[2][cut:]
    reading = classify(line)
    assert json.loads(json.dumps(reading.fields)) == reading.fields
    assert classify(line) == Classifier().classify(line)


def sign(line, host="", site=""):
    return signature(classify(line), line, host, site)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("OSError: [Errno 28] No space left: '/ckpt/tmpab'", "OSError: [Errno 28] No space left"),
        ("OSError: cannot read /data/cats/a.jpg", "OSError: cannot read /data/dogs/big-one.png"),
        ("ValueError: loss is -0.25 in batch a3f9c", "ValueError: loss is nan in batch 77"),
        ("KeyError: 'cat'", "KeyError: 'dog'"),
        ("RuntimeError: oak.example.org is busy", "RuntimeError: elm.example.org is busy"),
    ],
)
def test_the_same_error_has_one_signature_on_any_host_or_batch(first, second):
    assert sign(first, "oak", "train.py:9") == sign(second, "elm", "train.py:9")


def test_different_errors_have_different_signatures():
    signatures = [
        sign("KeyError: 'lr'"),
        sign("KeyError: 'mask'"),
        sign("KeyError: 'lr'", site="train.py:9"),
        sign("KeyError: 'lr'", site="loader.py:40"),
        sign("AssertionError", site="train.py:9"),
        sign("AssertionError", site="train.py:12"),
        sign("ValueError: bad label", site="train.py:9"),
        sign("ValueError: bad shape", site="train.py:9"),
        sign("RuntimeError: CUDA error: invalid device ordinal"),
        sign("RuntimeError: CUDA error: unspecified launch failure"),
    ]
    assert len(set(signatures)) == len(signatures)


@pytest.mark.parametrize(
    ("line", "by_a_program"),
    [
        ("2025-01-02T03:04:05,000006+00:00 Memory failure: 0x12: recovery action for dirty", False),
        ("2025-01-02T03:04:05,000006+00:00 mlx5_core mlx5_1: Port: 1 Link DOWN", False),
        ("2025-01-02T03:04:05,000006+00:00 check[7]: GPU has fallen off the bus", True),
        ("2025-01-02T03:04:05.000006+00:00 h1 check: GPU has fallen off the bus", True),
        ("2025-01-02T03:04:05.000006+00:00 h1 kernel: GPU has fallen off the bus", False),
    ],
)
def test_who_wrote_a_line_with_an_iso_stamp(line, by_a_program):
    assert is_from_a_program(line) == by_a_program


def test_only_the_kernels_own_record_is_a_fault():
    roles = [classify(f"{n},7,5000,-;GPU has fallen off the bus").role for n in (4, 12)]
    assert roles == ["hardware", "benign"]
