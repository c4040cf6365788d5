"""Which checkpoint of a framework a run may name, in a folder that holds a job already."""

from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.integrations import resumes
from firstfault.integrations.together import Together
from firstfault.torch import RefusalError


class Run(Together):
    def __init__(self, folder, name, has_begun=True):
        self.folder, self.job_name, self.has_begun = folder, name, has_begun
        self._scratch, self.job = None, SimpleNamespace(leads=True)

    def resumes_from(self, asked, latest=""):
        resumes.check(self, "ckpt_path", asked, latest.__eq__)


@pytest.mark.parametrize("first", [None, "/base"])
def test_the_same_command_and_the_jobs_latest_go_on_and_any_other_is_refused(tmp_path, first):
    Run(tmp_path, "first", has_begun=False).resumes_from(first)
    for name, asked in enumerate([first, None, True, "/latest"]):
        Run(tmp_path, name).resumes_from(asked, latest="/latest")
    for name in "another", "another again":
        with pytest.raises(RefusalError, match=r"ckpt_path is /other, but .* another folder"):
            Run(tmp_path, name).resumes_from("/other", latest="/latest")


def test_a_replacement_that_finds_a_checkpoint_which_is_no_longer_the_latest_goes_on(tmp_path):
    Run(tmp_path, "job", has_begun=False).resumes_from(None)
    Run(tmp_path, "job").resumes_from("/checkpoint-5", latest="/checkpoint-10")
    assert Run(tmp_path, "job").settled("resumed") == [("", True)]


def test_a_folder_with_no_record_of_its_start_goes_on_and_says_so(tmp_path, capsys):
    Run(tmp_path, "job").resumes_from("/base")
    assert f"goes on from {tmp_path}, in place of /base" in capsys.readouterr().out
