"""Reading a line by its form gives what the patterns give, whatever its digits are."""

import random
import re
from pathlib import Path

import pytest

from firstfault.evidence.logs.classify import Classifier
from firstfault.evidence.logs.patterns import is_blind_to_digits
from firstfault.evidence.logs.prefixes import _PREFIXES


def test_other_digits_are_read_as_the_patterns_read_them():
    rng, classifier, by_form = random.Random(0), Classifier(), 0
    for row in (Path(__file__).parent / "lines.tsv").read_text().splitlines():
        line = max(row.split("\t"), key=len)
        for share in (0, 0, 0.1, 0.1, 0.1, 0.5, 0.5, 1):

            def changed(digit, share=share):
                return rng.choice("0123456789") if rng.random() < share else digit[0]

            other = re.sub(r"[0-9]", changed, line)
            assert classifier.classify(other) == classifier.match(other), other
            by_form += classifier.form(other) is not None
    assert by_form > 300


def test_other_addresses_are_read_as_the_patterns_read_them():
    rng, classifier, by_form = random.Random(0), Classifier(), 0
    for row in (Path(__file__).parent / "lines.tsv").read_text().splitlines():
        line = max(row.split("\t"), key=len)
        words = list(re.finditer(r"\w+", line))
        for word in rng.sample(words, min(len(words), 6)):
            for _ in range(5):
                other = f"{line[: word.start()]}{rng.randbytes(6).hex()}{line[word.end() :]}"
                assert classifier.classify(other) == classifier.match(other), other
            by_form += classifier.form(other) is not None
    assert by_form > 300


@pytest.mark.parametrize(
    "regex", ["tray 7", "[1-9]", r"(\d)\1", r"(?P<a>\d)(?P=a)", "[!-9]", "0-9"]
)
def test_a_pattern_that_tells_digits_apart_is_always_tried(regex):
    assert not is_blind_to_digits(regex)


def test_prefixes_treat_all_digits_alike():
    assert is_blind_to_digits(re.sub(r"  # .*", "", _PREFIXES.pattern))
