"""Which code is the script's own, and so is looked into."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.state import parts  # noqa: E402


def test_packages_that_are_installed_in_any_folder_are_not_the_scripts(tmp_path, monkeypatch):
    (tmp_path / "target" / "library-1.0.dist-info").mkdir(parents=True)
    monkeypatch.syspath_prepend(tmp_path / "target"), monkeypatch.syspath_prepend(tmp_path / "own")
    monkeypatch.setattr(parts, "_libraries", parts._libraries.__wrapped__)
    assert parts.is_the_scripts(f"{tmp_path}/own/model.py")
    for file in f"{tmp_path}/target/library/__init__.py", torch.__file__, parts.__file__:
        assert not parts.is_the_scripts(file)
