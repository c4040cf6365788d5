"""The lab is a benchmark now. These scripts keep 0.4.0's agents, which send a batch for each rank."""

import os
import sys

sys.path.insert(0, os.environ.get("REPO", os.getcwd()))

from benchmarks.whole_job import SetUpFailed, Site, measure

__all__ = ["SetUpFailed", "Site", "measure"]
