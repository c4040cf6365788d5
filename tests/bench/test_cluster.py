from types import SimpleNamespace

import psutil

from firstfault.sim.bench.cluster import LocalCluster


def test_processes_are_listed_as_they_were_forked_though_their_ids_wrap(tmp_path, monkeypatch):
    children = [SimpleNamespace(pid=pid) for pid in (300, 301, 32_766, 32_767)]
    parent = SimpleNamespace(pid=32_700, children=lambda: children)
    with LocalCluster(tmp_path, 1, 1, []) as cluster, monkeypatch.context() as patch:
        patch.setattr(psutil, "Process", lambda _: parent)
        patch.setattr(cluster, "_processes", {"c0": parent})
        pids = [each.pid for each in cluster.processes("c0")]
    assert pids == [32_700, 32_766, 32_767, 300, 301]
