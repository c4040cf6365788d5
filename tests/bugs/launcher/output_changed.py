"""A script prints a blank line, a no-break space and a JSON line of 200 kB, none a control character,
and is given its arguments after `--`. All must be as under torchrun (--torchrun).

--control: short plain lines, and no `--`.
"""

import json
import sys

from common import CONTROL, SetUpFailed, ended, main

LINES = ["a", "b"] if CONTROL else ["a", "", "10\u00a0000", json.dumps([0.12345678] * 17000)]
ARGUMENTS = ["--lr=1"] if CONTROL else ["--", "--lr=1"]
LAUNCH = (
    ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run", "--kernel-log=/dev/null"]
)


def show(bench):
    bench.write(
        "show.py",
        f"import sys\nfor line in {LINES!a}: print(line)\nopen('argv', 'w').write(' '.join(sys.argv[1:]))",
    )
    with open(bench.dir / "out", "wb") as out:
        status = ended(
            bench.start("err", *LAUNCH, "show.py", *ARGUMENTS, stdout=out, env={"PYTHONUTF8": "1"}),
            90,
        )
    if status != 0:
        raise SetUpFailed(f"status {status}: {bench.read('err')[-300:]}")
    got = (bench.dir / "out").read_text("utf-8").splitlines()
    missing, argv = [line[:12] for line in LINES if line not in got], bench.read("argv")
    return (
        missing or argv != "--lr=1",
        f"lines lost or changed: {missing!a}; lengths shown {[*map(len, got)]}; arguments {argv!r}",
    )


main(show)
