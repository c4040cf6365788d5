"""A program that prints the wording of each segment that it is given, in hex, one to a line."""

import os
import sys
from contextlib import suppress
from pathlib import Path

from firstfault.store.reader import read_wording


def main() -> None:
    for path in sys.argv[1:]:
        os.write(sys.stdout.fileno(), f"{read_wording(Path(path)).hex()}\n".encode())


if __name__ == "__main__":
    with suppress(BrokenPipeError, KeyboardInterrupt):  # its coordinator has ended
        main()
