import pytest

from firstfault.agent.core.last_words import LastWords
from firstfault.evidence.logs.classify import classify

FRAME = ['  File "/work/train.py", line 7, in <module>', "    raise Halt('no data')"]


@pytest.mark.parametrize(("before", "error"), [(FRAME, "Halt: no data"), (["step 3"], None)])
def test_an_exception_of_any_name_is_known_by_its_place_in_a_traceback(before, error):
    words = LastWords(0)
    for line in (*before, "Halt: no data"):
        words.note(classify(line), line, 0.0)

    found = words.error(0.0)
    assert (found and found.line) == error


@pytest.mark.parametrize(("rank", "is_a_victim"), [(0, True), (1, False)])
def test_a_checkpoints_error_is_a_ranks_own_only_if_it_is_listed(rank, is_a_victim):
    words = LastWords(rank)
    listed = "checkpoint.api.CheckpointException: CheckpointException ranks:dict_keys([1])"
    for line in (*FRAME, listed, *FRAME, "PermissionError: [Errno 13] denied"):
        words.note(classify(line), line, 0.0)

    assert words.error(0.0).line.startswith("PermissionError")
    assert (words.uncaught_symptom_at_s == 0.0) == is_a_victim
