"""Runs the script that is its first argument. A script that raises exits 2, like a failed set-up."""

import runpy
import sys
import traceback
from pathlib import Path

if __name__ == "__main__":
    del sys.argv[0]
    sys.path[0] = str(Path(sys.argv[0]).parent)
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
