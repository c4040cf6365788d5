from importlib.util import find_spec

import pytest

from tests.site.cluster import Site
from tests.site.networks import why_no_namespaces

WARM_STEPS = 15  # enough for the agents to learn what is usual


@pytest.fixture
def build(tmp_path):
    """Configures a site, and starts nothing."""
    if not find_spec("torch"):
        pytest.skip("needs the torch extra")
    sites = []

    def build(timing=None, policy=None, agent=None, **shape):
        if shape.get("cuts") and (reason := why_no_namespaces()):
            pytest.skip(reason)
        sites.append(Site(tmp_path, **shape))
        sites[-1].configure(timing, policy, agent)
        return sites[-1]

    yield build
    for site in sites:
        try:
            print(site.report())
        finally:
            site.close()


@pytest.fixture
def start(build):
    """Gives a site whose job trains, with every spare ready."""

    def start(**options):
        site = build(**options)
        site.start()
        site.trains(steps=WARM_STEPS)
        site.until("spares are ready", lambda: site.status()["ready_spares"] == site.spares)
        return site

    return start
