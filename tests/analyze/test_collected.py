import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import INCIDENTS


def saved(folder, files):
    for name, lines in files.items():
        (folder / name).parent.mkdir(exist_ok=True, parents=True)
        (folder / name).write_text("\n".join(lines) + "\n")
    return folder


@pytest.mark.parametrize("name", INCIDENTS)
def test_the_host_at_fault_is_named_and_no_other(tmp_path, name):
    files, culprit = INCIDENTS[name]()
    verdict = analyze(saved(tmp_path, files)).verdict
    expected = ("attributed", (culprit,)) if culprit else ("unattributed", ())
    assert (verdict.outcome, verdict.hosts) == expected, verdict.summary
