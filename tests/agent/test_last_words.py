import pytest

from firstfault.agent.core.last_words import LastWords
from firstfault.evidence.logs.classify import classify

FRAME = ['  File "/work/train.py", line 7, in <module>', "    raise Halt('no data')"]


@pytest.mark.parametrize(("before", "error"), [(FRAME, "Halt: no data"), (["step 3"], None)])
def test_an_exception_of_any_name_is_known_by_its_place_in_a_traceback(before, error):
    words = LastWords()
    for line in (*before, "Halt: no data"):
        words.note(classify(line), line, 0.0)

    found = words.error(0.0)
    assert (found and found.line) == error
