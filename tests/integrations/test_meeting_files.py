"""Known issues of the files through which a script's collectives pass."""

from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.integrations.meetings import Meetings
from tests.open_bugs import open_bug


@open_bug("it removes every other lineage's folder, and not only the earlier ones")
def test_a_zombie_that_begins_to_train_leaves_a_later_lineages_records(tmp_path):
    (record := tmp_path / "1-0-2" / "record").parent.mkdir()
    record.touch()
    Meetings(SimpleNamespace(own=0, members=(0,)), bool, tmp_path / "1-0-1").begin_training()
    assert record.exists()
