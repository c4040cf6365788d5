import pytest

from firstfault.config.code import command_for
from firstfault.job.code import Code

OWN = ["python", "-u", "old.py", "--data", "data.py"]


@pytest.fixture
def new(tmp_path):
    (path := tmp_path / "code" / "new.py").parent.mkdir()
    path.touch(0o644)
    return path


@pytest.mark.parametrize("own", [OWN, ["python", "-u", "-m", "old", "--data", "data.py"]])
def test_a_script_takes_the_place_of_the_first_and_keeps_its_arguments(new, own):
    found = command_for(Code(script=str(new)), own, [new.parent])
    assert found == ["python", "-u", str(new), "--data", "data.py"]


def test_a_script_keeps_the_arguments_that_an_earlier_rollout_gave(new):
    (settings := new.with_suffix(".toml")).write_text('[agent]\ncommand = ["py", "a.py", "--b"]')
    code = Code(settings=str(settings), script=str(new))
    assert command_for(code, OWN, [new.parent]) == ["py", str(new), "--b"]


def test_a_file_outside_the_allowed_folders_is_not_run(new, tmp_path):
    (link := tmp_path / "allowed" / "link.py").parent.mkdir()
    link.symlink_to(new)
    for path in new, link, link.parent / ".." / "code" / "new.py":
        with pytest.raises(ValueError, match="none of the folders"):
            command_for(Code(script=str(path)), OWN, [link.parent])


def test_nor_is_one_that_anyone_may_write(new):
    new.chmod(0o666)
    with pytest.raises(ValueError, match="any user"):
        command_for(Code(script=str(new)), OWN, [new.parent])
