"""A site's switches, as Slurm's file and the job's own tables give them."""

import msgspec
import pytest

from firstfault.cli.operate import _as_a_file_has_it
from firstfault.config.cluster import load_config
from firstfault.config.job import load_job
from firstfault.config.loading import ConfigError
from firstfault.coordinator.api.service import _checked
from firstfault.coordinator.first_job import first_job
from firstfault.job.switches import Fabric, regular

JOB = '[job]\nhosts = "n[01-04]"\ndp = 4\nranks_per_host = 1\n'
LEAVES = "SwitchName=s0 Nodes=n[01-02]\nSwitchName=s1 Nodes=n[03-05]\n"
CLEAN = LEAVES + "SwitchName=top Switches=s[0-1]\n"


@pytest.fixture
def load(tmp_path):
    def loaded(text="", keys='topology = "topology.conf"'):
        (tmp_path / "topology.conf").write_bytes(text.encode())
        (tmp_path / "leaves.conf").write_text(LEAVES)
        (tmp_path / "job.toml").write_text(JOB + keys)
        return load_job(tmp_path / "job.toml")

    return loaded


def shape(job):
    fabric = Fabric(job.switches)
    return {each.name: sorted(fabric.under(each.name)) for each in job.switches}


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        "# Größe: 36 ports\n\n" + CLEAN.replace("\n", "  # IB\n").rstrip(),
        CLEAN.lower().replace(" ", "\t"),
        CLEAN.replace("=", " = ").replace("n[03-05]", '"n03, n04,n05" LinkSpeed=900'),
        CLEAN.replace("n[03-05]", "n03,\\\nn[04-05]"),
        "SwitchName=top Switches=s0,s1\nInclude leaves.conf\n",
        LEAVES.replace("\n", " Switches=(null)\n")
        + "SwitchName=top Level=1 LinkSpeed=1 Nodes=n[01-05] Switches=s[0-1]\n",
    ],
)
def test_a_file_as_a_site_saves_it_gives_the_clean_files_switches(load, text):
    assert shape(load(text)) == shape(load(CLEAN))


def test_rows_that_slurm_prints_for_several_blocks_add_nothing(load):
    blocks = LEAVES.replace("Switch", "Block")
    printed = blocks + "AggregatedBlock=s[0-1] BlockIndex=2 Nodes=n[01-04] BlockSize=4\n"
    assert shape(load(printed)) == shape(load(blocks))


def test_a_node_outside_the_job_may_be_under_two_leaves(load):
    more = "SwitchName=s8 Nodes=store\nSwitchName=s9 Nodes=store\n"
    assert shape(load(LEAVES + more)) == shape(load(LEAVES)) | {"s8": [], "s9": []}


def test_blocks_are_leaves_and_may_be_empty(load):
    text = LEAVES.replace("Switch", "Block") + "BlockName=s2 Nodes=\nBlockSizes=2,4\n"
    assert shape(load(text)) == shape(load(LEAVES)) | {"s2": []}


@pytest.mark.parametrize(
    ("more", "error"),
    [
        ("SwitchName=s2 Nodes=n02", "lists host n02 twice, under s0 and s2"),
        ("SwitchName=a Switches=b\nSwitchName=b Switches=a,top", "cycle: . is above . is above"),
        ("SwitchName=a Switches=a", "cycle: a is above a"),
        ("SwitchName=s0 Nodes=n09", "defines switch s0 twice"),
        ("SwitchName=a Switches=s7", "puts s7 under a, and does not define it"),
        ("SwitchName=a Node=n09", "line 4: Node is no key"),
        ("SwitchName=a n09", "line 4: 'n09' is not like Key=value"),
        ("Nodes=n09", "line 4: it has no SwitchName"),
        ("SwitchName=a Nodes=n[0-999999999]", "passes the limit"),
        ("Include topology.conf", "includes itself"),
        ("Include missing.conf", "cannot be read"),
    ],
)
def test_a_bad_file_gets_its_cause(load, more, error):
    with pytest.raises(ConfigError, match=error):
        load(CLEAN + more)


def test_so_does_one_with_other_names_than_the_jobs(load):
    with pytest.raises(ConfigError, match=r"puts n\[01-02\] under no switch"):
        load(CLEAN.replace("n[01-02]", "n[1-2]"))


def test_only_a_coordinators_first_start_needs_the_file(tmp_path):
    cluster = tmp_path / "cluster.toml"
    cluster.write_text(f'[[coordinator]]\nname = "c0"\n{JOB}topology = "topology.conf"\n')
    config = load_config(cluster)  # as an agent does
    with pytest.raises(ConfigError, match=r"topology\.conf"):
        first_job(config, has_a_past=False)
    assert first_job(config, has_a_past=True).switches == ()
    (tmp_path / "topology.conf").write_text(CLEAN)
    assert len(first_job(config, has_a_past=False).switches) == 3


def test_tables_are_checked_alike(load):
    tables = '[[job.switches]]\nname = "s0"\nhosts = "n[01-04]"\n'
    assert list(shape(load(keys=tables))) == ["s0"]
    with pytest.raises(ConfigError, match=r"job\.switches: lists host n01 twice"):
        load(keys=tables + tables.replace("s0", "s1"))


@pytest.mark.parametrize(("keys", "count"), [("", 0), ("hosts_per_rack = 2\nracks_per_pod = 1", 4)])
def test_no_rack_is_guessed_and_a_job_that_is_sent_keeps_its_switches(load, keys, count):
    sent = msgspec.json.decode(msgspec.json.encode(_as_a_file_has_it(job := load(keys=keys))))
    assert (len(job.switches), _checked(sent).switches) == (count, job.switches)
    with pytest.raises(ValueError, match="names no `topology` file"):
        _checked(sent | {"topology": "topology.conf"})


@pytest.mark.parametrize(
    ("keys", "error"),
    [
        ("racks_per_pod = 2", "needs `hosts_per_rack`"),
        ('topology = "a"\nracks_per_pod = 2', "does not go with `racks_per_pod`"),
    ],
)
def test_a_topology_is_given_in_one_way(load, keys, error):
    with pytest.raises(ConfigError, match=error):
        load(keys=keys)


def test_the_switch_that_encloses_trouble_is_the_lowest_that_is_over_all_of_it():
    fabric = Fabric(regular([list("abcdefgh")], 2, 2))

    def enclosing(troubled, sound):
        return fabric.enclosing(set(troubled), sound)

    assert enclosing("abcd", "efgh") == ["pod0"]
    assert enclosing("ab", "efgh") == ["rack0"]
    assert enclosing("abcef", "dgh") == ["rack0", "rack2"]
    assert enclosing("a", "cdefgh") == enclosing("ac", "bd") == []


def test_in_a_fat_tree_each_leaf_is_under_every_spine(load):
    fabric = Fabric(load(CLEAN + "SwitchName=top2 Switches=s[0-1]").switches)
    assert fabric.above("n01") == {"s0", "top", "top2"}
    assert fabric.enclosing({"n01", "n02"}, ["n03"]) == ["s0"]
