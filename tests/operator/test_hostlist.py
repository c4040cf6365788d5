import pytest
from hypothesis import given
from hypothesis import strategies as st

from firstfault.config.cluster import Config
from firstfault.config.loading import validate
from firstfault.job.hostlist import MAX_HOSTS, HostlistError, brief, compress, expand
from firstfault.job.spec import Job
from firstfault.wire.messages import PackedJob


@pytest.mark.parametrize(
    ("text", "hosts"),
    [
        ("gpu[008-010,012],login", "gpu008 gpu009 gpu010 gpu012 login"),
        ("h[9-11]", "h9 h10 h11"),
        ("r[1-2]-n[01-02].ib", "r1-n01.ib r1-n02.ib r2-n01.ib r2-n02.ib"),
        (" a1, a2 ,\r\n a[3 - 4, 6,], # the rest are [down\r\nb\t", "a1 a2 a3 a4 a6 b"),
        ("10.0.0.[1-2]", "10.0.0.1 10.0.0.2"),
        ("b,a,b", "b a b"),
        ("", ""),
    ],
)
def test_lists_expand_as_typed(text, hosts):
    assert expand(text) == hosts.split()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("gpu[1-4", "no partner"),
        ("gpu1-4]", "no partner"),
        ("gpu[[1-4]]", "no partner"),
        ("gpu[4-1]", "backwards"),
        ("gpu[]", "empty brackets"),
        ("gpu[a-c]", "not a number"),
        ("gpu[1\u20134]", r"u2013"),
        ("--force", "not a host name"),
        ("../etc", "not a host name"),
        ("a;reboot", "not a host name"),
        ("h[1-999999999999]", "limit"),
        ("a[1-9999]b[1-9999]c[1-9999]", "limit"),
        (f"a[1-{MAX_HOSTS}],b", "limit"),
        ("a" * 300, "253"),
    ],
)
def test_a_bad_list_names_its_fault(text, cause):
    with pytest.raises(HostlistError, match=cause):
        expand(text)


@given(st.lists(st.from_regex(r"[ab0](-[0-2])?[019]{0,3}(\.ib)?", fullmatch=True)))
def test_compressing_loses_nothing(hosts):
    assert expand(compress(hosts)) == hosts


def test_lists_for_people_are_sorted_and_short():
    assert brief(["h10", "spare0", "h2", "h9", "h3", "h3"]) == "h[2-3,9-10],spare0"
    assert compress(f"gpu{n:04}" for n in range(3072)) == "gpu[0000-3071]"


def test_a_job_may_have_more_hosts_than_one_request_can_name():
    job = {"hosts": "h[1-131073]", "dp": 131_073, "ranks_per_host": 1}
    hosts = validate({"coordinator": [{"name": "c0"}], "job": job}, Config).job.hosts
    assert len(PackedJob.of(Job(hosts=hosts)).unpack().hosts) == 131_073
