"""Runs the script that is its first argument, and ends without tearing Python down.

Gloo's threads can abort a plain DDP process as it exits. See journal/steady-ci.md.
"""

import multiprocessing
import os
import runpy
import sys

del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
for child in multiprocessing.active_children():  # Megatron's saves leave one
    child.terminate()
sys.stdout.flush()
os._exit(0)
