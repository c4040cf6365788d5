"""The files through which a script's collectives pass: who removes them, and who may write them."""

import os
import pickle
import shutil
from argparse import Namespace
from pathlib import Path
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.integrations.meeting_files import MeetingFiles
from firstfault.integrations.meetings import Meetings
from firstfault.torch import RefusalError
from firstfault.wire import credentials
from firstfault.wire.signatures import Signatures


def replica(folder, signatures=None, is_late=False):
    members = () if is_late else (0,)
    roll = SimpleNamespace(own=int(is_late), members=members, lead=0, patience_s=0)
    return Meetings(roll, lambda: not is_late, MeetingFiles(folder, lambda: signatures))


def cluster(folder):
    credentials.write_credentials(folder, {"c0": "127.0.0.1"}, ["h0", "h1"])
    return folder


def test_a_zombie_that_begins_to_train_leaves_a_later_lineages_records(tmp_path):
    earlier, later = ["1-0-2", "7-0-0"], ["1-0-10", "1-11-11", "0-0-0"]
    for name in earlier + later:
        (tmp_path / name).mkdir()
    for name in "7-0-0", "1-0-10":
        os.utime(tmp_path / name, (0, 0))
    replica(tmp_path / "1-0-9").begin_training()
    assert sorted(os.listdir(tmp_path)) == sorted([*later, "1-0-9"])


class Planted:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return Path.touch, (self.path,)


@pytest.mark.parametrize("by", ["nobody", "another cluster", "a coordinator", "another lineage"])
def test_a_record_that_no_host_has_signed_for_this_meeting_runs_no_code(tmp_path, by):
    ours, folder, ran = cluster(tmp_path / "ours"), tmp_path / "1-0-1", tmp_path / "ran"
    replica(folder, Signatures(ours, "h0")).broadcast(Namespace(out=Path("a")))
    late = [replica(folder, Signatures(ours, "h1"), is_late=True) for _ in range(2)]
    assert late[0].broadcast(None) == Namespace(out=Path("a"))
    (record,) = folder.iterdir()
    shutil.copy(ours / "coordinator/c0.pem", ours / "host/c0.pem")
    signer, lineage = {
        "another cluster": (Signatures(cluster(tmp_path / "theirs"), "h0"), "1-0-1"),
        "a coordinator": (Signatures(ours, "c0"), "1-0-1"),
        "another lineage": (Signatures(ours, "h0"), "1-0-0"),
    }.get(by, (None, ""))
    planted = pickle.dumps([Planted(ran)])
    record.write_bytes(signer.sign(f"{lineage}/{record.name}", planted) if signer else planted)
    with pytest.raises(RefusalError, match="no host with these credentials has signed it"):
        late[1].broadcast(None)
    assert not ran.exists()


def test_a_replacement_reads_a_broadcast_from_before_a_change_of_credentials(tmp_path):
    ours, folder = cluster(tmp_path / "ours"), tmp_path / "1-0-1"
    (lead := replica(folder, signatures := Signatures(ours, "h0"))).broadcast("early")
    lead.keep_readable()
    for step in "trust", "issue", "drop":
        credentials.rotate(ours, step)
    signatures._load()  # as its thread would
    lead.keep_readable()
    assert replica(folder, Signatures(ours, "h1"), is_late=True).broadcast(None) == "early"
