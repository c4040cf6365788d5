import pytest

from firstfault.config.cluster import CoordinatorTable
from firstfault.config.endpoints import _Coordinator, _glance, read_endpoints
from firstfault.config.loading import ConfigError

THREE = """credentials = "keys"
coordinator = [{name = "a"}, {name = "b", host = "::1", port = 80}, {name = "c", port = 9000, api_port = 7}]
"""


def test_a_glance_finds_what_the_full_check_does(tmp_path):
    (path := tmp_path / "file.toml").write_text(THREE)
    assert _glance(path) == read_endpoints(path, check_all=True)
    assert set(_Coordinator.__struct_fields__) == set(CoordinatorTable.model_fields)


@pytest.mark.parametrize("wrong", ["api_prot = 7", "api_port = 0", 'api_port = "7"', "api_port"])
def test_a_wrong_address_is_refused_with_its_reason(tmp_path, wrong):
    (path := tmp_path / "file.toml").write_text(THREE.replace("api_port = 7", wrong))
    with pytest.raises(ConfigError, match=r"api_p|TOML"):
        read_endpoints(path, check_all=False)


def test_a_mistake_elsewhere_stops_actions_but_not_reads(tmp_path):
    (path := tmp_path / "file.toml").write_text(THREE + "[timing]\nstep_s = -1\n")
    assert len(read_endpoints(path, check_all=False).apis) == 3
    with pytest.raises(ConfigError, match="step_s"):
        read_endpoints(path, check_all=True)
